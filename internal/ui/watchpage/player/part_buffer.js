// Corrects two defects in how hls.js buffers parts. See journal/design/players/latency-recovery.md.

const DECODE_AHEAD_SECONDS = 0.2;

/**
 * hls.js forgets the loaded parts of a segment if it trims the back buffer during an append. It would then load them
 * again, or stop loading until they are no longer listed.
 * @param {Hls} hls
 * @param {HTMLVideoElement} video
 */
const restorePartsAfterFlushes = (hls, video) => {
  /** @type {import('hls.js').Part | null} */
  let lastPart = null;
  hls.on(Hls.Events.FRAG_LOADED, (_event, { frag, part }) => {
    lastPart = frag.type === 'main' ? part : lastPart;
  });
  hls.on(Hls.Events.BUFFER_FLUSHED, () => {
    const { buffered } = video;
    if (!lastPart || buffered.length === 0 || buffered.end(buffered.length - 1) < lastPart.start - lastPart.duration / 2) {
      return; // The parts themselves were flushed.
    }
    for (const part of hls.levels[lastPart.fragment.level]?.details?.partList ?? []) {
      if (part.fragment.sn === lastPart.fragment.sn && part.index <= lastPart.index && !part.loaded) {
        part.elementaryStreams.audiovideo = { startPTS: part.start, endPTS: part.end, startDTS: part.start, endDTS: part.end };
      }
    }
  });
};

/**
 * After a failover, hls.js loads the present segment again. Without a seek, Chromium would freeze until the next keyframe.
 * @param {Hls} hls
 * @param {HTMLVideoElement} video
 */
const restartDecoderAfterOverwrites = (hls, video) => {
  let previousUrl = '';
  hls.on(Hls.Events.FRAG_BUFFERED, (_event, { frag, part }) => {
    if (part && frag.type === 'main') {
      const [playlistUrl] = frag.baseurl.split('?');
      if (previousUrl && previousUrl !== playlistUrl && frag.start < video.currentTime + DECODE_AHEAD_SECONDS) {
        video.currentTime = Math.max(video.currentTime, frag.start);
      }
      previousUrl = playlistUrl;
    }
  });
};
