package demo

import (
	"slices"
	"strings"
)

// BuildFFmpegArguments returns the arguments of an ffmpeg process that encodes a
// test pattern in real time and pushes it to ingestURL as four renditions of 6,
// 3, 1.6 and 0.8 Mbps in 1 s segments.
func BuildFFmpegArguments(ingestURL string) []string {
	return slices.Concat(groupFFmpegArguments(ingestURL)...)
}

// FormatFFmpegCommand returns the command of BuildFFmpegArguments for a POSIX
// shell. Its first line holds the input, which is the part that users replace.
func FormatFFmpegCommand(ingestURL string) string {
	var lines []string
	for _, arguments := range groupFFmpegArguments(ingestURL) {
		for index, argument := range arguments {
			arguments[index] = quoteShellArgument(argument)
		}
		lines = append(lines, strings.Join(arguments, " "))
	}
	return "ffmpeg " + strings.Join(lines, " \\\n  ")
}

// groupFFmpegArguments returns the arguments, one group per printed line.
func groupFFmpegArguments(ingestURL string) [][]string {
	return [][]string{
		{"-re", "-f", "lavfi", "-i", "testsrc2=s=1280x720:r=25[out0];sine=r=48000[out1]"},
		strings.Fields("-map 0:v -map 0:a -s:v:0 1280x720 -b:v:0 6M -map 0:v -map 0:a -s:v:1 960x540 -b:v:1 3M"),
		strings.Fields("-map 0:v -map 0:a -s:v:2 640x360 -b:v:2 1600k -map 0:v -map 0:a -s:v:3 426x240 -b:v:3 800k"),
		strings.Fields("-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -r 25 -g 25 -c:a aac -ac 2"),
		strings.Fields("-f hls -method PUT -hls_time 1 -hls_flags program_date_time -ignore_io_errors 1"),
		{"-var_stream_map", "v:0,a:0,name:720p v:1,a:1,name:540p v:2,a:2,name:360p v:3,a:3,name:240p"},
		{"-master_pl_name", "master.m3u8", strings.TrimSuffix(ingestURL, "/") + "/%v.m3u8"},
	}
}

// quoteShellArgument quotes argument unless it consists of characters that have
// no meaning to a shell.
func quoteShellArgument(argument string) string {
	const literalCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./:%"
	if argument != "" && strings.Trim(argument, literalCharacters) == "" {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}
