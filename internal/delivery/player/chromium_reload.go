package player

import (
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// When Chromium's player starts or resumes playback with every listed segment loaded, it reloads the variant and then the audio,
// and loads one new segment of each. No request tells those reloads from the periodic ones. See journal/design/players/chromium-resume.md.

// FindChromiumDeadline returns the time until which a resume after the response to request could end playback. media describes
// the last segment of the playlist.
func FindChromiumDeadline(request *transport.Request, viewer *session.Session, media *session.Media, targetDuration time.Duration) time.Time {
	previous, alternate := viewer.GetServedPlaylist(media.IsVariant), viewer.GetServedPlaylist(false)
	var deadline time.Time
	switch {
	case previous.Rendition != media.Rendition: // A join or a switch.
	case previous.LastMSN == media.MSN, previous.LoadedMSN != 0 && previous.LoadedMSN < previous.LastMSN && previous.LastMSN+1 == media.MSN:
		// The player ends with an error if the reload of a resume lists no new segment, or only one after it has dropped a queued one.
		deadline = request.ReceivedAt.Add(inbound.StandardReloadTimeout * targetDuration)
	case media.IsVariant && alternate.LastMSN == previous.LastMSN:
		// If the audio's reload is due, the player sends it before it loads the video, so both queues keep the same length.
		// It stops loading after a resume with only the video's queue empty.
		deadline = alternate.RequestedAt.Add(targetDuration)
	}
	return deadline
}

// AlignWithVariant reports whether Chromium's player gets its playlist without the last segment, which media describes, and
// records that playlist in viewer. An alternate rendition omits
// a segment that the variant's last playlist lacked, if it still lists a new one. After a resume, the player would
// otherwise seek to audio for which it has no video, and stop loading.
func AlignWithVariant(request *transport.Request, viewer *session.Session, media *session.Media, canOmit bool) (omitsLastSegment bool) {
	served := session.ServedPlaylist{Rendition: media.Rendition, LastMSN: media.MSN, RequestedAt: request.ReceivedAt}
	variant, alternate := viewer.GetServedPlaylist(true), viewer.GetServedPlaylist(false)
	if previous := viewer.GetServedPlaylist(media.IsVariant); previous.Rendition == media.Rendition {
		served.LoadedMSN = previous.LoadedMSN
	}
	isAhead := !media.IsVariant && media.MSN == variant.LastMSN+1
	if omitsLastSegment = isAhead && alternate.LastMSN < variant.LastMSN && canOmit; omitsLastSegment {
		served.LastMSN = variant.LastMSN
	}
	viewer.SetServedPlaylist(media.IsVariant, served)
	return omitsLastSegment
}

// RecordChromiumSegment records that viewer has requested the segment that media describes, if it is Chromium's player. Only
// that has a served playlist; Identify does not recognize its requests for segments.
func RecordChromiumSegment(viewer *session.Session, media *session.Media) {
	if served := viewer.GetServedPlaylist(media.IsVariant); served.Rendition == media.Rendition {
		served.LoadedMSN = media.MSN
		viewer.SetServedPlaylist(media.IsVariant, served)
	}
}
