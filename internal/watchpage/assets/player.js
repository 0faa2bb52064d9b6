// Joins a stream, plays it with hls.js, and recovers from refused joins and failed edges.

/** @typedef {{name: string, url: string}} Edge */
/** @typedef {{url: string, playlist: string}} Session A multivariant playlist and its final URL. */

// An edge may hold a join for 3 s while it ramps admissions.
const JOIN_TIMEOUT_MS = 5000;
const JOIN_RETRY_MS = 1000;
const ENDED_RETRY_MS = 5000;
const MINIMUM_FAILOVER_INTERVAL_MS = 200;

/** @param {number} durationMs */
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/**
 * @param {number | undefined} status HTTP status; 0 or undefined without a response.
 * @returns {boolean} Whether the edge failed, as opposed to refusing one request.
 */
const isEdgeFailure = (status) => !status || status >= 500;

/**
 * @param {number} maxTimeToFirstByteMs
 * @returns {import('hls.js').LoadPolicy} A policy that retries edge failures without limit.
 */
function createLoadPolicy(maxTimeToFirstByteMs) {
  /** @type {import('hls.js').RetryConfig} */
  const retry = {
    maxNumRetry: Infinity, retryDelayMs: 250, maxRetryDelayMs: 250,
    shouldRetry: (_config, _count, _isTimeout, response) => isEdgeFailure(response?.code),
  };
  return { default: { maxTimeToFirstByteMs, maxLoadTimeMs: 20000, timeoutRetry: retry, errorRetry: retry } };
}

/**
 * @param {Session} session
 * @returns {import('hls.js').PlaylistLoaderConstructor} A loader that reuses session instead of joining again.
 */
function createSessionLoader(session) {
  const DefaultLoader = /** @type {import('hls.js').PlaylistLoaderConstructor} */ (Hls.DefaultConfig.loader);
  return class extends DefaultLoader {
    /** @type {import('hls.js').Loader<import('hls.js').PlaylistLoaderContext>['load']} */
    load(context, config, callbacks) {
      if (context.type === 'manifest') {
        // Loaders must complete asynchronously.
        queueMicrotask(() => callbacks.onSuccess({ url: session.url, data: session.playlist }, this.stats, context, null));
      } else {
        super.load(context, config, callbacks);
      }
    }
  };
}

export class LivePlayer {
  /** @type {Hls | null} */
  hls = null;
  /** Why no session is playing; empty while one is. */
  problem = 'Joining';
  hasEnded = false;
  /** Origin of the most recent segment. */
  edgeOrigin = '';
  /** Time (performance.now) after which the session counts as lost unless a playlist loads. */
  #sessionDeadline = 0;
  #edgeIndex = 0;
  #video;
  #edges;
  #joinPath;
  #logEvent;

  /**
   * @param {HTMLVideoElement} video
   * @param {Edge[]} edges
   * @param {string} joinPath Path and query of the join request.
   * @param {(message: string) => void} logEvent
   */
  constructor(video, edges, joinPath, logEvent) {
    this.#video = video;
    this.#edges = edges;
    this.#joinPath = joinPath;
    this.#logEvent = logEvent;
  }

  /**
   * Plays until the page closes. A lost session keeps retrying until a new join
   * succeeds, because a full edge refuses joins but serves existing sessions.
   */
  async run() {
    for (;;) {
      await sleep(this.#isSessionLost() ? await this.#join() : 250);
    }
  }

  /** @returns {string} The configured name of the edge in use, or else its host. */
  getEdgeName() {
    const edge = this.#edges.find(({ url }) => new URL(url).origin === this.edgeOrigin);
    return edge?.name ?? this.edgeOrigin.replace(/^.*\/\//, '');
  }

  #isSessionLost() {
    return performance.now() >= this.#sessionDeadline;
  }

  /** @returns {Promise<number>} The delay before the next attempt, in milliseconds. */
  async #join() {
    const edge = this.#edges[this.#edgeIndex++ % this.#edges.length];
    const jitteredRetryMs = JOIN_RETRY_MS * (0.5 + Math.random());
    let response, playlist;
    try {
      response = await fetch(edge.url + this.#joinPath, { signal: AbortSignal.timeout(JOIN_TIMEOUT_MS) });
      playlist = await response.text();
    } catch {
      this.problem = `Cannot reach ${edge.name}. Retrying.`;
      return this.#edgeIndex % this.#edges.length === 0 ? jitteredRetryMs : 0;
    }
    if (!this.#isSessionLost()) {
      return 0;
    }
    if (response.ok) {
      this.#play({ url: response.url, playlist });
      return JOIN_RETRY_MS;
    }
    const retryMs = Number(response.headers.get('Retry-After')) * 1000 || jitteredRetryMs;
    this.problem = response.status === 404 ? 'Waiting for the stream to start.'
      : `Join refused with status ${response.status}. Retrying in ${Math.ceil(retryMs / 1000)} s.`;
    return retryMs;
  }

  /** @param {Session} session */
  #play(session) {
    this.hls?.destroy();
    const hls = this.hls = new Hls({
      pLoader: createSessionLoader(session),
      playlistLoadPolicy: createLoadPolicy(2000),
      fragLoadPolicy: createLoadPolicy(1500),
      keyLoadPolicy: createLoadPolicy(1500),
      liveSyncOnStallIncrease: 0,
      // Leaves 2.5 segments in the buffer when one arrives, which outlasts a timeout.
      liveSyncDurationCount: 3.5,
      liveMaxLatencyDurationCount: 10,
      maxLiveSyncPlaybackRate: 1.05,
      backBufferLength: 30,
    });
    const playlistPolicy = hls.config.playlistLoadPolicy.default;
    // Long enough for a timeout on each of the session's two edges.
    const extendSession = () => { this.#sessionDeadline = performance.now() + 2.5 * playlistPolicy.maxTimeToFirstByteMs; };
    extendSession();

    let wasLive = false;
    hls.on(Hls.Events.LEVEL_LOADED, (_event, { details }) => {
      this.problem = '';
      this.hasEnded = !details.live;
      if (details.live) {
        wasLive = true;
        // An edge answers a blocking reload within 1.5 target durations.
        playlistPolicy.maxTimeToFirstByteMs = details.targetduration * 1500 + 500;
        extendSession();
      } else if (wasLive) {
        // Play the remaining segments, then poll for a restart of the stream.
        this.#sessionDeadline = performance.now() + ENDED_RETRY_MS + 4000 * details.targetduration;
      } else {
        hls.stopLoad();
        this.#sessionDeadline = performance.now() + ENDED_RETRY_MS;
      }
    });
    hls.on(Hls.Events.FRAG_LOADED, (_event, { frag }) => {
      const previousName = this.getEdgeName();
      this.edgeOrigin = new URL(frag.url).origin;
      if (this.getEdgeName() !== previousName) {
        this.#logEvent(previousName ? `Moved from ${previousName} to ${this.getEdgeName()}` : `Joined ${this.getEdgeName()}`);
      }
    });
    let lastFailoverTime = -Infinity;
    hls.on(Hls.Events.ERROR, (_event, error) => {
      if (error.fatal) {
        this.#logEvent(`Playback error ${error.details}; joining again`);
        this.#sessionDeadline = 0;
        return;
      }
      // hls.js would try every rendition of a failed edge before its backup.
      const failedPathway = hls.loadLevelObj?.pathwayId;
      const failedUrl = error.frag?.url ?? error.url;
      const isCurrentEdge = failedUrl && hls.loadLevelObj && new URL(failedUrl).origin === new URL(hls.loadLevelObj.uri).origin;
      if (/Load(Error|TimeOut)$/.test(error.details) && isEdgeFailure(error.response?.code) && isCurrentEdge
          && performance.now() - lastFailoverTime >= MINIMUM_FAILOVER_INTERVAL_MS) {
        lastFailoverTime = performance.now();
        hls.pathwayPriority = [...hls.pathways.filter((pathway) => pathway !== failedPathway), failedPathway];
      }
    });
    hls.attachMedia(this.#video);
    hls.loadSource(session.url);
  }
}
