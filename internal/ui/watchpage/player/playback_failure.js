// Detects failures of the video element from which hls.js does not resume playback.

// In target durations. Once one more has passed, a new start at the live edge is after the media that caused the stall.
const MAXIMUM_UNLOADED_DURATION_COUNT = 2.5;

/**
 * Calls onFailure after a MediaError, after hls.js has reset video, which pauses it, and when hls.js loads nothing of a growing
 * playlist during a stall. It does that if the appended media is unplayable, as when a variant has lost its audio track.
 * @param {Hls} hls
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal Removes the listener from video.
 * @param {(isStall: boolean) => void} onFailure
 */
const detectPlaybackFailures = (hls, video, signal, onFailure) => {
  let previousEdgeSeconds = 0;
  let unloadedSeconds = 0;
  video.addEventListener('error', () => video.error && onFailure(false), { signal });
  hls.on(Hls.Events.MEDIA_DETACHING, () => onFailure(false));
  // hls.js's own listener has run, and has started the request for the next fragment if it needs one.
  hls.on(Hls.Events.LEVEL_LOADED, (_event, { details }) => {
    const growthSeconds = Math.min(Math.max(details.edge - previousEdgeSeconds, 0), details.targetduration);
    previousEdgeSeconds = details.edge;
    const isStalled = !video.paused && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
    const isIdle = hls.inFlightFragments.main.state === 'IDLE' && !details.fragments.at(-1)?.gap;
    unloadedSeconds = isStalled && isIdle ? unloadedSeconds + growthSeconds : 0;
    if (unloadedSeconds > MAXIMUM_UNLOADED_DURATION_COUNT * details.targetduration) {
      onFailure(true);
    }
  });
};
