package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortmplib"
	rtmpcodecs "github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	connectTimeout      = time.Second
	videoTimescale      = 90_000
	audioSampleRate     = 48_000
	videoSampleDuration = 3003
	audioSampleDuration = 1024
	// srtPayloadSize is seven MPEG-TS packets.
	srtPayloadSize = 7 * 188
)

var (
	// sequenceParameters is the SPS of H.264 Constrained Baseline at 640x360 and 29.97 fps.
	sequenceParameters = []byte{0x67, 0x42, 0xc0, 0x1e, 0xd9, 0x00, 0xa0, 0x2f, 0xf9, 0x70, 0x11, 0x00, 0x00, 0x03, 0x03, 0xe9, 0x00, 0x00, 0xea, 0x60, 0x0f, 0x16, 0x2e, 0x48}
	audioConfig        = mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: audioSampleRate, ChannelConfig: 2}
)

// frame is a history.Frame with its NAL units, or its one AAC access unit.
type frame struct {
	history.Frame
	units [][]byte
}

// frameConnection carries one video and one audio track to a publisher. close may be
// called at any time, and unblocks writeFrame.
type frameConnection struct {
	writeFrame func(frame) error
	close      func()
}

// openConnection connects to the publisher with the stream's protocol. address is STREAM/NAME.
func (e *encoder) openConnection(ctx context.Context, address string, pictureParameters []byte) (*frameConnection, error) {
	switch e.stream.ingest {
	case IngestRTMP:
		return openRTMP(ctx, &url.URL{Scheme: "rtmp", Host: e.publisher.RTMPAddress, Path: "/live/" + address}, pictureParameters)
	case IngestSRT:
		return openSRT(e.publisher.SRTAddress, address)
	default:
		return e.openFMP4(ctx, address, pictureParameters)
	}
}

func openRTMP(ctx context.Context, target *url.URL, pictureParameters []byte) (*frameConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client := &gortmplib.Client{URL: target, Publish: true}
	if err := client.Initialize(ctx); err != nil {
		return nil, err
	}
	go io.Copy(io.Discard, client.NetConn()) // Closing with unread acknowledgements would reset the connection.
	video := &gortmplib.Track{Codec: &rtmpcodecs.H264{SPS: sequenceParameters, PPS: pictureParameters}}
	audio := &gortmplib.Track{Codec: &rtmpcodecs.MPEG4Audio{Config: &audioConfig}}
	writer := &gortmplib.Writer{Conn: client, Tracks: []*gortmplib.Track{video, audio}}
	if err := writer.Initialize(); err != nil {
		client.Close()
		return nil, err
	}
	return &frameConnection{close: client.Close, writeFrame: func(f frame) error {
		if f.IsAudio {
			return writer.WriteMPEG4Audio(audio, f.GetTimestamp(), f.units[0])
		}
		return writer.WriteH264(video, f.GetTimestamp(), f.GetTimestamp(), f.units)
	}}, nil
}

func openSRT(host, streamID string) (*frameConnection, error) {
	config := srt.DefaultConfig()
	// An encoder must notice a restarted publisher within the recovery time that the rules allow.
	config.StreamId, config.ConnectionTimeout, config.PeerIdleTimeout = streamID, connectTimeout, 2*time.Second
	connection, err := srt.Dial("srt", host, config)
	if err != nil {
		return nil, err
	}
	sender := &srtSender{connection: connection}
	buffered := bufio.NewWriterSize(sender, srtPayloadSize)
	video, audio := &mpegts.Track{Codec: &tscodecs.H264{}}, &mpegts.Track{Codec: &tscodecs.MPEG4Audio{Config: audioConfig}}
	writer := &mpegts.Writer{W: buffered, Tracks: []*mpegts.Track{video, audio}}
	if err := writer.Initialize(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &frameConnection{close: sender.close, writeFrame: func(f frame) error {
		if f.IsAudio {
			return errors.Join(writer.WriteMPEG4Audio(audio, int64(f.Number)*audioSampleDuration*videoTimescale/audioSampleRate, f.units), buffered.Flush())
		}
		timestamp := int64(f.Number) * videoSampleDuration
		return errors.Join(writer.WriteH264(video, timestamp, timestamp, f.units), buffered.Flush())
	}}, nil
}

// srtSender writes one packet per call of Write.
type srtSender struct {
	connection  srt.Conn
	packetCount atomic.Uint64
}

func (s *srtSender) Write(payload []byte) (int, error) {
	s.packetCount.Add(1)
	return s.connection.Write(payload)
}

// close sends each written packet once before it closes the connection, which discards the library's send queue.
// The history has recorded those packets as sent. It does not wait for their acknowledgement or delivery.
func (s *srtSender) close() {
	defer s.connection.Close()
	var statistics srt.Statistics
	for deadline := time.Now().Add(connectTimeout); time.Now().Before(deadline) && s.connection.CloseReason() == nil; time.Sleep(time.Millisecond) {
		if s.connection.Stats(&statistics); statistics.Accumulated.PktSentUnique >= s.packetCount.Load() {
			return
		}
	}
}

// openFMP4 starts one long POST, with a fragment for each frame.
func (e *encoder) openFMP4(ctx context.Context, address string, pictureParameters []byte) (*frameConnection, error) {
	const videoTrackID, audioTrackID = 1, 2
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.publisher.URL+"/fmp4/"+address, reader)
	if err != nil {
		return nil, err
	}
	setBearerToken(request, e.workload.options.IngestToken)
	go func() {
		reply, err := e.client.Transport.RoundTrip(request)
		if err == nil {
			reply.Body.Close()
			err = fmt.Errorf("status %d", reply.StatusCode)
		}
		reader.CloseWithError(err)
	}()
	writeBoxes := func(marshal func(io.WriteSeeker) error) error {
		var buffer seekablebuffer.Buffer
		if err := marshal(&buffer); err != nil {
			return err
		}
		_, err := writer.Write(buffer.Bytes())
		return err
	}
	section := fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: videoTrackID, TimeScale: videoTimescale, Codec: &mp4codecs.H264{SPS: sequenceParameters, PPS: pictureParameters}},
		{ID: audioTrackID, TimeScale: audioSampleRate, Codec: &mp4codecs.MPEG4Audio{Config: audioConfig}},
	}}
	if err := writeBoxes(section.Marshal); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	var fragmentCount uint32
	return &frameConnection{close: func() { writer.Close() }, writeFrame: func(f frame) (err error) {
		trackID, sample := audioTrackID, &fmp4.Sample{Duration: audioSampleDuration, Payload: f.units[0]}
		if !f.IsAudio {
			trackID, sample = videoTrackID, &fmp4.Sample{Duration: videoSampleDuration, IsNonSyncSample: f.Number%history.FramesPerSegment != 0}
			if sample.Payload, err = h264.AVCC(f.units).Marshal(); err != nil {
				return err
			}
		}
		fragmentCount++
		track := &fmp4.PartTrack{ID: trackID, BaseTime: uint64(f.Number) * uint64(sample.Duration), Samples: []*fmp4.Sample{sample}}
		return writeBoxes(fmp4.Part{SequenceNumber: fragmentCount, Tracks: []*fmp4.PartTrack{track}}.Marshal)
	}}, nil
}
