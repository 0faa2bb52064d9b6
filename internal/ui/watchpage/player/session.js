// Plays one admitted join with hls.js, and moves between its edges when one fails.

/** @typedef {{url: string, playlist: string, hasSession: boolean}} Join A multivariant playlist and its final URL. */
/** @typedef {{delayMs: number, timeoutMs: number}} EdgeProbe The check of an edge that holds a part's reload for delayMs. 0 disables it. */

// The least interval between two failovers doubles with each consecutive failure.
const MINIMUM_FAILOVER_INTERVAL_MS = 50;
const EDGES_PER_SESSION = 2;
const CATCH_UP_RATE = 1.1;
const REFILL_RATE = 0.95;
const HOLD_BACK_PART_COUNT = 3;
// A part's request and download take two round trips, and the recovery of a lost packet two more.
const HOLD_BACK_ROUND_TRIP_COUNT = 4;
const MINIMUM_PROBE_TIMEOUT_MS = 500;

/**
 * @param {number | undefined} status HTTP status; 0 or undefined without a response.
 * @returns {boolean} Whether the edge failed, as opposed to refusing one request.
 */
const isEdgeFailure = (status) => !status || status >= 500;

/**
 * @param {unknown} networkDetails The field of an hls.js event.
 * @param {string} name
 */
const getResponseHeader = (networkDetails, name) => (networkDetails instanceof XMLHttpRequest && networkDetails.getResponseHeader(name)) || '';

/** @param {string} playlistUrl */
const getRenditionName = (playlistUrl) => decodeURIComponent(new URL(playlistUrl).pathname.split('/').at(-2));

/** @param {string} url */
const isSessionUrl = (url) => /\/live\/[^/]+\/s\//.test(new URL(url).pathname);

/**
 * A CDN has no session to report to, and might cache each query separately. An edge can send a session there at any time.
 * @param {string} url
 * @returns {URL} url without its CMCD parameter, unless it belongs to a session.
 */
const removeSharedCmcd = (url) => {
  const parsed = new URL(url);
  if (!isSessionUrl(url)) {
    parsed.search = parsed.search.slice(1).split('&').filter((parameter) => !parameter.startsWith('CMCD=')).join('&');
  }
  return parsed;
};

/**
 * @param {number} maxTimeToFirstByteMs
 * @returns {import('hls.js').LoadPolicy} A policy that retries edge failures without limit.
 */
const createLoadPolicy = (maxTimeToFirstByteMs) => {
  /** @type {import('hls.js').RetryConfig} */
  const retry = {
    maxNumRetry: Infinity, retryDelayMs: 250, maxRetryDelayMs: 250,
    shouldRetry: (_config, _count, _isTimeout, response) => isEdgeFailure(response?.code),
  };
  return { default: { maxTimeToFirstByteMs, maxLoadTimeMs: 20000, timeoutRetry: { ...retry, retryDelayMs: 0 }, errorRetry: retry } };
};

/**
 * An edge holds a steering request, and answers it for the pathway that it names. If the player has failed over
 * meanwhile, that answer would return it to the edge that it has left. hls.js applies the list after this event.
 * @param {import('hls.js').default} hls
 * @param {import('hls.js').SteeringManifestLoadedData} loaded
 */
function keepNewerPathway(hls, { steeringManifest, url }) {
  const priority = steeringManifest['PATHWAY-PRIORITY'];
  const currentPathway = hls.loadLevelObj?.pathwayId ?? '';
  const requestedPathway = new URL(url).searchParams.get('_HLS_pathway') ?? currentPathway;
  const index = priority.indexOf(currentPathway);
  if (requestedPathway !== currentPathway && index > 0) {
    priority.unshift(...priority.splice(index, 1));
  }
}

/**
 * Reports a request without a response with no status instead of 0. After status 0, hls.js retries nothing
 * until navigator.onLine is true, and a browser can report false although it reaches the edges.
 */
class RequestLoader extends Hls.DefaultConfig.loader {
  /** @type {import('hls.js').Loader<import('hls.js').LoaderContext>['load']} */
  load(context, config, callbacks) {
    super.load(context, config, { ...callbacks, onError: (error, ...rest) => callbacks.onError({ ...error, code: error.code || undefined }, ...rest) });
  }
}

/**
 * @param {Join} join Answers the request for the multivariant playlist, which would otherwise join again.
 * @param {import('hls.js').LoaderConfig} loadPolicy Replaces hls.js's 0.8 s timeout for a part's blocking reload,
 *   which expires before the edge's and so cannot distinguish a paused encoder from a hung edge.
 * @param {EdgeProbe} probe
 * @returns {import('hls.js').PlaylistLoaderConstructor}
 */
const createPlaylistLoader = (join, loadPolicy, probe) => {
  const DefaultLoader = /** @type {import('hls.js').PlaylistLoaderConstructor} */ (RequestLoader);
  return class extends DefaultLoader {
    /** @type {import('hls.js').Loader<import('hls.js').PlaylistLoaderContext>['load']} */
    load(context, config, callbacks) {
      if (context.type === 'manifest') {
        // The query from= trims the playlists for a start at their hold-back, and this player chooses its own.
        const data = join.playlist.replace(/\.m3u8\?from=\d+$/gm, '.m3u8');
        // Loaders must complete asynchronously.
        queueMicrotask(() => callbacks.onSuccess({ url: join.url, data }, this.stats, context, null));
      } else {
        // A retry inside the loader would hide the error from PlaybackSession.
        super.load(context, { ...config, loadPolicy: { ...loadPolicy, timeoutRetry: null, errorRetry: null } }, callbacks);
        if (probe.delayMs && context.url.includes('_HLS_msn=')) {
          setTimeout(() => this.#probeEdge(context.url), probe.delayMs);
        }
      }
    }

    #isPending() {
      return Boolean(this.context) && !this.stats.aborted && !this.stats.loading.first;
    }

    /** @param {string} blockingUrl Its request times out now if the edge does not answer it without directives either. */
    async #probeEdge(blockingUrl) {
      if (!this.#isPending()) {
        return;
      }
      const url = removeSharedCmcd(blockingUrl);
      url.searchParams.delete('_HLS_msn');
      url.searchParams.delete('_HLS_part');
      const isTimeout = await fetch(url, { method: 'HEAD', signal: AbortSignal.timeout(probe.timeoutMs) })
        .then(() => false, (error) => error.name === 'TimeoutError');
      if (isTimeout && this.#isPending()) {
        /** @type {any} */ (this).loadtimeout();
      }
    }
  };
};

/** @param {import('hls.js').Part} part */
const getLoadSeconds = ({ stats: { loading } }) => (loading.end - loading.start) / 1000;

/** @param {import('hls.js').Part | null} part */
const isSlow = (part) => Boolean(part) && getLoadSeconds(part) > part.duration;

/**
 * @returns {typeof import('hls.js').AbrController} A controller that switches only between segments. After a switch
 *   within one, hls.js overwrites the frames that are playing, and Chromium freezes until the next keyframe.
 */
const createAbrController = () => class extends Hls.DefaultConfig.abrController {
  /** @type {import('hls.js').Part | null} */
  #lastPart = null;

  /** @param {Hls} hls */
  constructor(hls) {
    super(hls);
    hls.on(Hls.Events.FRAG_LOADED, (_event, { frag, part }) => {
      if (frag.type === 'main' && frag.sn !== 'initSegment') {
        // hls.js's average would take over 20 s to fall from the rate of a fast line.
        if (isSlow(part) && (isSlow(this.#lastPart) || !this.#isPlaying())) {
          hls.bandwidthEstimate = 8 * part.stats.loaded / getLoadSeconds(part);
        }
        this.#lastPart = part;
      }
    });
    // One lost packet would make hls.js abandon a part, and switch within its segment.
    hls.on(Hls.Events.FRAG_LOADING, (_event, { part }) => part && this.clearTimer());
  }

  #isPlaying() {
    return this.hls.media?.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
  }

  get nextAutoLevel() {
    const details = this.hls.latestLevelDetails;
    const last = this.#lastPart;
    // Until the next segment's first part is listed, hls.js would load the finished segment again in the new rendition.
    const isWithinSegment = last && details && (last.fragment.sn >= details.lastPartSn
      || details.partList?.some((part) => part.fragment.sn === last.fragment.sn && part.index > last.index));
    return isWithinSegment && this.#isPlaying() && this.forcedAutoLevel < 0 && this.hls.loadLevel >= 0 ? this.hls.loadLevel : super.nextAutoLevel;
  }

  set nextAutoLevel(level) {
    // hls.js assigns the getter's result, which would then override its estimate until the next part has loaded.
    if (level !== this.hls.loadLevel || !this.#lastPart) {
      super.nextAutoLevel = level;
    }
  }
};

/**
 * Switches to the nearest other level if the playlist of levelIndex ends with two gaps. hls.js does not: with parts it never
 * tries to load a gap, and without them createLoadPolicy makes it retry one.
 * @param {Hls} hls
 * @param {number} levelIndex
 */
const leaveStoppedLevel = (hls, levelIndex) => {
  const level = hls.levels[levelIndex];
  const candidates = [...hls.levels.keys()].filter((index) => index !== levelIndex && hls.levels[index].loadError === 0);
  if (levelIndex === hls.loadLevel && candidates.length > 0 && level?.details?.fragments.slice(-2).every((fragment) => fragment.gap)) {
    level.loadError++; // hls.js does not switch up to a level with an error.
    const nextIndex = candidates.findLast((index) => index < levelIndex) ?? candidates[0];
    hls.nextAutoLevel = nextIndex; // Until a fragment has loaded, hls.js's own choice is still levelIndex.
    hls.nextLoadLevel = nextIndex;
  }
};

/** All times are values of performance.now. */
class PlaybackSession {
  hls;
  join;
  edgeName = '';
  /** The Segrelay-Reason of the last 403. */
  refusalReason = '';
  /** The URL of the media playlist, once it has EXT-X-ENDLIST. */
  endedPlaylistUrl = '';
  /** Whether the playlist has grown since the join. Until then its media may be of any age. */
  hasAdvanced = false;
  /** When the playlist last grew, or else first loaded. */
  advanceTime = 0;
  /** Whether an edge has answered without new media although some was due. */
  isInterrupted = false;
  /** Whether hls.js has stopped retrying. */
  hasFatalError = false;
  /** Whether the cause is that the browser cannot decode the stream. */
  isUnsupported = false;
  /** @type {string[]} Origins of the edges that have failed since a playlist last loaded. */
  failedOrigins = [];
  /** After a playback failure, when join should be played again with a new MediaSource; otherwise 0. */
  restartTime = 0;
  /** Whether that failure suggests that the variant has lost a track, which only a new multivariant playlist can list elsewhere. */
  mayHaveLostTrack = false;

  #video;
  #hasPlayed = false;
  #playlistPolicy = createLoadPolicy(2000);
  #fragmentPolicy = createLoadPolicy(1500);
  /** @type {EdgeProbe} */
  #edgeProbe = { delayMs: 0, timeoutMs: 0 };
  #answerTime = performance.now();
  #failoverTime = -Infinity;
  /** The end of the playlist at advanceTime, in seconds of the video's timeline. */
  #advanceEdgeSeconds = 0;
  #head = { rendition: '', msn: 0, partIndex: 0 };

  /**
   * @param {HTMLVideoElement} video
   * @param {Join} join
   */
  constructor(video, join) {
    this.#video = video;
    this.join = join;
    const hasParts = join.playlist.includes('/parts.m3u8');
    this.hls = new Hls({
      loader: RequestLoader,
      pLoader: createPlaylistLoader(join, this.#playlistPolicy.default, this.#edgeProbe),
      abrController: createAbrController(),
      playlistLoadPolicy: this.#playlistPolicy,
      fragLoadPolicy: this.#fragmentPolicy,
      keyLoadPolicy: createLoadPolicy(1500),
      cmcd: { includeKeys: ['bl', 'bs'] },
      xhrSetup: (request, url) => request.open('GET', removeSharedCmcd(url)),
      backBufferLength: 30,
      liveSyncOnStallIncrease: 0,
      // 0 selects PART-HOLD-BACK. With a worker, hls.js sometimes skips a segment's last part: see journal/design/players/part-duration.md.
      // 3.5 leaves 2.5 segments in the buffer when one arrives, which outlasts a timeout.
      ...(hasParts ? { liveSyncDurationCount: 0, enableWorker: false } : { liveSyncDurationCount: 3.5 }),
      liveMaxLatencyDurationCount: 10,
    });
    this.hls.on(Hls.Events.LEVEL_LOADED, (_event, loaded) => this.#observePlaylist(loaded));
    this.hls.on(Hls.Events.LEVEL_UPDATED, (_event, { level }) => leaveStoppedLevel(this.hls, level));
    this.hls.on(Hls.Events.STEERING_MANIFEST_LOADED, (_event, loaded) => keepNewerPathway(this.hls, loaded));
    this.hls.on(Hls.Events.ERROR, (_event, error) => this.#handleError(error));
    restorePartsAfterFlushes(this.hls, video);
    restartDecoderAfterOverwrites(this.hls, video);
    const lifetime = new AbortController();
    this.hls.on(Hls.Events.DESTROYING, () => lifetime.abort());
    video.addEventListener('playing', () => { this.#hasPlayed = true; }, { signal: lifetime.signal });
    detectPlaybackFailures(this.hls, video, lifetime.signal, (isStall) => this.#handlePlaybackFailure(isStall));
    this.hls.attachMedia(video);
    this.hls.loadSource(join.url);
  }

  /** @returns {boolean} Whether a new join is needed. The session keeps retrying, and may recover first. */
  isLost() {
    const maxSilenceMs = (EDGES_PER_SESSION + 0.5) * this.#playlistPolicy.default.maxTimeToFirstByteMs;
    return this.hasFatalError || this.failedOrigins.length > EDGES_PER_SESSION || performance.now() - this.#answerTime > maxSilenceMs;
  }

  /** @returns {boolean} Whether playback is too far from the present to catch up by its rate. The present moves on during an outage. */
  isBehind() {
    const presentSeconds = this.#advanceEdgeSeconds + (performance.now() - this.advanceTime) / 1000;
    return presentSeconds - this.#video.currentTime - this.hls.targetLatency > 2 * this.hls.latestLevelDetails?.targetduration;
  }

  getRendition() {
    const level = this.hls.levels[this.hls.currentLevel];
    return level ? getRenditionName(level.uri) : '';
  }

  seekToLiveEdge() {
    if (!this.endedPlaylistUrl && this.hls.liveSyncPosition > this.#video.currentTime) {
      this.#video.currentTime = this.hls.liveSyncPosition;
    }
  }

  /** @param {import('hls.js').LevelLoadedData} loaded */
  #observePlaylist({ details, networkDetails }) {
    const now = this.#answerTime = performance.now();
    this.failedOrigins = [];
    this.edgeName = getResponseHeader(networkDetails, 'Segrelay-Edge') || new URL(details.url).host;
    this.endedPlaylistUrl = details.live ? '' : details.url.split('?')[0];
    // An edge answers a blocking reload within 1.5 target durations.
    this.#playlistPolicy.default.maxTimeToFirstByteMs = details.targetduration * 1500 + 500;

    if (details.partTarget) {
      this.#adaptToParts(details);
    }

    // Renditions may be numbered differently, so only consecutive playlists of one rendition are compared.
    const previous = this.#head;
    const head = this.#head = { rendition: getRenditionName(details.url), msn: details.lastPartSn, partIndex: details.lastPartIndex };
    this.advanceTime ||= now;
    if (details.live && head.rendition === previous.rendition && (head.msn - previous.msn || head.partIndex - previous.partIndex) > 0) {
      this.hasAdvanced = true;
      this.advanceTime = now;
      this.#advanceEdgeSeconds = details.edge;
      this.#correctLatency(details);
    }
    this.isInterrupted = now - this.advanceTime > details.targetduration * 1400;
  }

  /** @param {import('hls.js').LevelDetails} details Sets the target latency and the timeouts. */
  #adaptToParts({ partTarget, partHoldBack, targetduration, url }) {
    // A cache may have raised PART-HOLD-BACK to cover its own delay.
    const holdBackSeconds = isSessionUrl(url) ? HOLD_BACK_PART_COUNT * partTarget : partHoldBack;
    const networkSeconds = Math.min(HOLD_BACK_ROUND_TRIP_COUNT * this.hls.ttfbEstimate / 1000, targetduration);
    // PART-HOLD-BACK also covers a switch within a segment, which this player avoids.
    this.hls.targetLatency = holdBackSeconds + networkSeconds;
    this.#edgeProbe.delayMs = 1000 * (holdBackSeconds + networkSeconds);
    this.#edgeProbe.timeoutMs = Math.round(MINIMUM_PROBE_TIMEOUT_MS + 1000 * networkSeconds);
    this.#fragmentPolicy.default.maxTimeToFirstByteMs = this.#edgeProbe.delayMs + this.#edgeProbe.timeoutMs;
  }

  /** @param {import('hls.js').LevelDetails} details A playlist that has just grown, so that its end is the live edge. */
  #correctLatency(details) {
    const video = this.#video;
    const excessSeconds = details.edge - video.currentTime - this.hls.targetLatency;
    if (video.paused || video.played.length === 0) {
      return;
    }
    const unitSeconds = details.partTarget || details.targetduration;
    const position = video.currentTime + excessSeconds;
    const { buffered } = video;
    // On a slow line, a seek beyond the buffer would discard the download in progress every time.
    const isBuffered = buffered.length > 0 && buffered.start(buffered.length - 1) <= position && position < buffered.end(buffered.length - 1);
    if (excessSeconds > Math.min(4 * unitSeconds, 1.5 * details.targetduration) && isBuffered) {
      video.currentTime = position;
      video.playbackRate = 1;
    } else if (excessSeconds > unitSeconds / 2) {
      video.playbackRate = CATCH_UP_RATE;
    } else if (excessSeconds < -unitSeconds / 2) {
      video.playbackRate = REFILL_RATE;
    } else if (excessSeconds * (video.playbackRate - 1) < 0) {
      video.playbackRate = 1;
    }
  }

  /**
   * A restart needs no admission and no valid JWT. If nothing has played, the multivariant playlist may be outdated, so it takes a new join.
   * @param {boolean} isStall
   */
  #handlePlaybackFailure(isStall) {
    this.hasFatalError = true;
    this.mayHaveLostTrack ||= isStall;
    if (this.#hasPlayed) {
      // The delay lets the live edge move past the media that failed.
      this.restartTime ||= performance.now() + 1000 * (this.hls.latestLevelDetails?.targetduration ?? 0);
    }
  }

  /** @param {import('hls.js').ErrorData} error */
  #handleError(error) {
    if (error.response?.code === 403) {
      this.refusalReason = getResponseHeader(error.networkDetails, 'Segrelay-Reason');
    }
    this.hasFatalError ||= error.fatal;
    this.isUnsupported ||= error.fatal && this.#video.played.length === 0 && /IncompatibleCodecsError$|^bufferAddCodecError$/.test(error.details);
    const { hls } = this;
    const level = hls.loadLevelObj;
    if (error.fatal || !level || !/Load(Error|TimeOut)$/.test(error.details) || !isEdgeFailure(error.response?.code)) {
      return;
    }
    // hls.js would try every rendition of a failed edge before its backup. details.url differs from uri after a redirect.
    const failedOrigin = new URL(error.frag?.baseurl ?? error.url).origin; // An open segment has no url.
    const isCurrentEdge = [level.uri, level.details?.url].some((url) => url && new URL(url).origin === failedOrigin);
    if (isCurrentEdge && performance.now() - this.#failoverTime >= MINIMUM_FAILOVER_INTERVAL_MS * 2 ** this.failedOrigins.length) {
      this.#failoverTime = performance.now();
      this.failedOrigins = [...this.failedOrigins.slice(-EDGES_PER_SESSION), failedOrigin];
      hls.pathwayPriority = [...hls.pathways.filter((pathway) => pathway !== level.pathwayId), level.pathwayId];
    }
  }
}
