#!/bin/sh
# Regenerates clip/ with ffmpeg (libx264 and drawtext required). Run it with
# `go generate ./internal/demo`.
#
# The picture and the sound have a period of 8 s, which is a whole number of
# video frames (200) and of AAC frames (375). Three periods are encoded and the
# middle one is kept, so the clip has no encoder priming or padding and loops
# without a gap.
set -eu

work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT

# format_disc COLOR DIAMETER prints a source filter for an antialiased disc.
format_disc() {
	echo "color=c=$1:s=$2x$2:r=25,format=rgba,geq=r='r(X,Y)':g='g(X,Y)':b='b(X,Y)':a='255*clip(W/2-1-hypot(X-W/2,Y-H/2),0,1)'"
}

# format_rendition NAME WIDTH HEIGHT prints the filter that labels and scales one rendition.
format_rendition() {
	echo "[in$1]drawtext=text='$1':x=w-tw-84:y=76:fontsize=40:fontcolor=white:box=1:boxcolor=black@0.55:boxborderw=12,scale=$2:$3,format=yuv420p[$1]"
}

graph="color=c=black:s=1280x720:r=25:d=0.04,format=rgb24,geq=r='34+6*mod(floor(X/128),2)':g='118+14*mod(floor(X/128),2)':b='62+6*mod(floor(X/128),2)'"
graph="$graph,geq=r='if(lt(abs(hypot(X-640,Y-360)-96),2),235,r(X,Y))':g='if(lt(abs(hypot(X-640,Y-360)-96),2),235,g(X,Y))':b='if(lt(abs(hypot(X-640,Y-360)-96),2),235,b(X,Y))',format=yuv444p"
for box in 48:40:1184:640 48:40:594:640 48:200:176:320 1056:200:176:320 48:288:64:144 1168:288:64:144; do
	graph="$graph,drawbox=$box:0xebebeb:4"
done
graph="$graph,loop=-1:1[layer0]"

layer_index=0
for team in 0xe5484d:400 0x3e8bff:850; do
	for offset in -200:0 -70:-190 -50:180 120:-90 150:110; do
		next_index=$((layer_index + 1))
		graph="$graph;$(format_disc "${team%:*}" 36)[disc$layer_index];[layer$layer_index][disc$layer_index]overlay"
		graph="$graph=x='${team#*:}+(${offset%:*})+110*sin(PI*t/4+$layer_index/3)':y='342+(${offset#*:})+55*sin(PI*t/2+$layer_index*2)':format=yuv444[layer$next_index]"
		layer_index=$next_index
	done
done
graph="$graph;$(format_disc white 24)[ball];[layer$layer_index][ball]overlay=x='628+480*sin(PI*t/4)':y='348+220*sin(3*PI*t/4)':format=yuv444"
graph="$graph,drawtext=text='segrelay demo':x=84:y=76:fontsize=40:fontcolor=white:box=1:boxcolor=black@0.55:boxborderw=12"
graph="$graph,split=3[in720p][in360p][in180p];$(format_rendition 720p 1280 720);$(format_rendition 360p 640 360);$(format_rendition 180p 320 180)"

ffmpeg -hide_banner -loglevel warning \
	-f lavfi -i "aevalsrc='0.1*sin(2*PI*440*t)*exp(-12*mod(t,1))':s=48000" \
	-filter_complex "$graph" -t 24 \
	-map '[720p]' -map 0:a -map '[360p]' -map 0:a -map '[180p]' -map 0:a \
	-c:v libx264 -preset slow -profile:v main -bf 0 -g 25 -sc_threshold 0 \
	-b:v:0 240k -b:v:1 100k -b:v:2 40k -c:a aac -b:a 24k \
	-f hls -hls_time 1 -hls_list_size 0 -hls_segment_type fmp4 -hls_fmp4_init_filename init.mp4 \
	-var_stream_map 'v:0,a:0,name:720p v:1,a:1,name:360p v:2,a:2,name:180p' \
	-hls_segment_filename "$work_directory/%v/%d.m4s" "$work_directory/%v/index.m3u8"

rm -rf clip
mkdir clip
for rendition in 720p 360p 180p; do
	(cd "$work_directory/$rendition" && cat init*.mp4 [89].m4s 1[0-5].m4s) |
		ffmpeg -hide_banner -loglevel warning -i - -c copy -movflags empty_moov+default_base_moof+skip_trailer \
			-bsf:a 'setts=ts=N*1024' -frag_duration 80000 "clip/$rendition.mp4"
done
