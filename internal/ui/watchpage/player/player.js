// Joins a stream, joins again when the session is lost, and reports what the viewer sees and why.

/**
 * @typedef {'joining' | 'live' | 'behind' | 'paused' | 'buffering' | 'slow-connection' | 'offline' | 'interrupted'
 *   | 'unavailable' | 'not-started' | 'ended' | 'denied' | 'unsupported'} PlayerState
 * @typedef {{state: PlayerState, message: string}} PlayerCondition message is for the viewer, and empty while video plays.
 * @typedef {PlayerCondition & {edge: string, rendition: string, delaySeconds: number | null, bufferSeconds: number | null, stallCount: number}} PlayerStatus
 * @typedef {object} PlayerOptions
 * @property {(status: PlayerStatus) => void} [onStatus] Called every STATUS_INTERVAL_MS.
 * @property {() => string | Promise<string>} [getToken] Returns the JWT for each join.
 */

const STATUS_INTERVAL_MS = 200;
// An edge may hold a join for 3 s.
const JOIN_TIMEOUT_MS = 5000;
const JOIN_RETRY_MS = 1000;
// Each join counts as a session, so the interval between joins whose sessions never play doubles up to this.
const MAXIMUM_REJOIN_INTERVAL_MS = 30000;
// A later broadcast may have other codecs.
const UNSUPPORTED_REJOIN_INTERVAL_MS = 300000;
const ENDED_POLL_INTERVAL_MS = 5000;
// A stall is attributed to the connection once new media has been listed this long after its start.
const SLOW_CONNECTION_STALL_MS = 1000;

/** @type {Map<string, string>} Messages by Segrelay-Reason, for the refusals after which the player stops. */
const DENIAL_MESSAGES = new Map([
  ['revoked', 'Your access to this broadcast has been revoked.'],
  ['session-limit', 'Playback stopped because this account is watching on too many devices.'],
  ['invalid-jwt', 'Your access token is missing, invalid or expired. Sign in again.'],
]);

/** @type {Partial<Record<PlayerState, string>>} */
const STATE_MESSAGES = {
  'buffering': 'Waiting for video.',
  'slow-connection': 'Your connection is too slow. The broadcast is running.',
  'offline': 'Your connection is down. Playback resumes when it returns.',
  'interrupted': 'The broadcast is interrupted. Your connection is working.',
  'unavailable': 'The broadcast\'s servers are not responding. Playback resumes when they do.',
  'not-started': 'The broadcast has not started.',
  'ended': 'The broadcast has ended.',
  'unsupported': 'This browser lacks Media Source Extensions with H.264.',
};

/**
 * @param {PlayerState} state
 * @returns {PlayerCondition}
 */
const createCondition = (state, message = STATE_MESSAGES[state] ?? '') => ({ state, message });

/** @param {number} durationMs */
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

class SegrelayPlayer {
  #video;
  #options;
  /** @type {URL[]} The next one to try is first. */
  #joinUrls;
  /** @type {PlaybackSession | null} */
  #session = null;
  /** Why there is no working session. */
  #joinCondition = createCondition('joining', 'Joining.');
  #failedJoinCount = 0;
  /** The number of consecutive sessions that hls.js gave up before they played, and the start of the present session. */
  #unplayedSessionCount = 0;
  #sessionTime = 0;
  /** The viewer's choice. video.paused also becomes true when a session is replaced. */
  #shouldPlay;
  #stallCount = 0;
  #stallTime = 0;
  #lifetime = new AbortController();

  /**
   * @param {HTMLVideoElement} video Starts by itself if it has the autoplay attribute.
   * @param {string | string[]} joinUrls Tried in order until one admits the viewer.
   * @param {PlayerOptions} [options]
   */
  constructor(video, joinUrls, options = {}) {
    this.#joinUrls = [joinUrls].flat().map((url) => new URL(url, location.href));
    if (this.#joinUrls.length === 0) {
      throw new TypeError('joinUrls: expected at least one URL');
    }
    this.#video = video;
    this.#options = options;
    this.#shouldPlay = video.autoplay;
    const { autoplay } = video;
    video.autoplay = false;

    const { signal } = this.#lifetime;
    // Chromium also fires pause after a MediaError.
    video.addEventListener('pause', () => { this.#shouldPlay &&= video.ended || Boolean(video.error); }, { signal });
    video.addEventListener('play', () => {
      if (!this.#shouldPlay) {
        this.#session?.seekToLiveEdge();
      }
      this.#shouldPlay = true;
    }, { signal });
    video.addEventListener('waiting', () => {
      this.#stallTime ||= performance.now();
      this.#stallCount += Number(!video.seeking && video.played.length > 0);
    }, { signal });
    video.addEventListener('playing', () => { this.#stallTime = 0; }, { signal });
    const timer = setInterval(() => options.onStatus?.(this.getStatus()), STATUS_INTERVAL_MS);
    signal.addEventListener('abort', () => {
      clearInterval(timer);
      video.autoplay = autoplay;
    });

    if (Hls.isSupported()) {
      this.#maintainSession();
    } else {
      this.#joinCondition = createCondition('unsupported');
    }
  }

  /** Stops playback and all requests. */
  destroy() {
    this.#lifetime.abort();
    this.#closeSession(createCondition('paused'));
  }

  /** @returns {PlayerStatus} */
  getStatus() {
    const hls = this.#session?.hls;
    return {
      ...this.#getCondition(),
      edge: this.#session?.edgeName ?? '',
      rendition: this.#session?.getRendition() ?? '',
      delaySeconds: hls?.playingDate ? (Date.now() - hls.playingDate.getTime()) / 1000 : null,
      bufferSeconds: hls?.mainForwardBufferInfo?.len ?? null,
      stallCount: this.#stallCount,
    };
  }

  #hasMedia() {
    return !this.#video.ended && !this.#video.error && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
  }

  /** @returns {PlayerCondition} */
  #getCondition() {
    const session = this.#session;
    if (!session) {
      return this.#joinCondition;
    }
    if (session.isUnsupported) {
      return createCondition('unsupported', 'This browser cannot decode the broadcast.');
    }
    if (!this.#shouldPlay) {
      return createCondition('paused');
    }
    if (session.restartTime) {
      return createCondition('buffering');
    }
    if (this.#hasMedia() && session.hasAdvanced) {
      return createCondition(session.isBehind() ? 'behind' : 'live');
    }
    if (session.isLost()) {
      return this.#joinCondition;
    }
    if (session.isInterrupted) {
      return createCondition('interrupted');
    }
    if (!session.hasAdvanced) {
      return createCondition('joining');
    }
    return createCondition(this.#stallTime && session.advanceTime - this.#stallTime > SLOW_CONNECTION_STALL_MS ? 'slow-connection' : 'buffering');
  }

  /** A lost session keeps retrying until a new join succeeds, because a full edge refuses joins but serves sessions. */
  async #maintainSession() {
    while (!this.#lifetime.signal.aborted && this.#joinCondition.state !== 'denied') {
      const session = this.#session;
      let delayMs = STATUS_INTERVAL_MS;
      if (this.#stallTime && (session?.isInterrupted || session?.failedOrigins.length)) {
        this.#stallTime = performance.now(); // The stall so far has another cause than a slow connection.
      }
      if (DENIAL_MESSAGES.has(session?.refusalReason)) {
        this.#closeSession(createCondition('denied', DENIAL_MESSAGES.get(session.refusalReason)));
      } else if (session?.endedPlaylistUrl) {
        // Only a viewer who was watching live sees the last segments.
        if (!session.hasAdvanced || this.#video.paused || (session.isLost() && !this.#hasMedia())) {
          this.#closeSession(createCondition('ended'));
          await this.#waitForRestart(session.endedPlaylistUrl);
        }
      } else if (session?.restartTime) {
        if (performance.now() >= session.restartTime) {
          await this.#restartSession(session);
        }
      } else if (this.#needsJoin() && performance.now() - this.#sessionTime >= this.#getRejoinIntervalMs()) {
        delayMs = await this.#joinStream();
      }
      await sleep(delayMs);
    }
  }

  /** @param {PlaybackSession} session Its join is reused unless a new one is needed and succeeds. */
  async #restartSession(session) {
    if (session.mayHaveLostTrack) {
      await this.#joinStream();
    }
    if (this.#session === session) {
      this.#startSession(session.join);
    }
  }

  #hasFailedBeforePlaying() {
    return Boolean(this.#session?.hasFatalError) && !this.#session.restartTime && this.#video.played.length === 0;
  }

  /** @returns {number} The least time from the start of the present session to the next join. */
  #getRejoinIntervalMs() {
    if (this.#session?.isUnsupported) {
      return UNSUPPORTED_REJOIN_INTERVAL_MS;
    }
    return this.#hasFailedBeforePlaying() ? Math.min(JOIN_RETRY_MS * 2 ** this.#unplayedSessionCount, MAXIMUM_REJOIN_INTERVAL_MS) : 0;
  }

  #needsJoin() {
    return !this.#lifetime.signal.aborted && (this.#session?.isLost() ?? true) && !DENIAL_MESSAGES.has(this.#session?.refusalReason);
  }

  /**
   * Returns when the ended playlist is live again or gone. Polling by joins would count a session each time.
   * With segrelay-latest, the edge also refuses the playlist once a later broadcast lacks its rendition.
   * @param {string} playlistUrl
   */
  async #waitForRestart(playlistUrl) {
    for (let playlist = '#EXT-X-ENDLIST'; playlist.includes('#EXT-X-ENDLIST');) {
      await sleep(ENDED_POLL_INTERVAL_MS * (0.5 + Math.random()));
      playlist = this.#lifetime.signal.aborted ? ''
        : await fetch(`${playlistUrl}?segrelay-latest=1`, { signal: AbortSignal.timeout(JOIN_TIMEOUT_MS) }).then((response) => response.text()).catch(() => '');
    }
  }

  /** @returns {Promise<number>} The delay before the next attempt, in milliseconds. */
  async #joinStream() {
    if (this.#failedJoinCount === 0) {
      const hasFailed = (/** @type {URL} */ url) => Number(this.#session?.failedOrigins.includes(url.origin) ?? false);
      this.#joinUrls.sort((a, b) => hasFailed(a) - hasFailed(b));
    }
    const url = new URL(this.#joinUrls[0]);
    this.#joinUrls.push(this.#joinUrls.shift());
    const isLastUrl = ++this.#failedJoinCount % this.#joinUrls.length === 0;
    const retryMs = JOIN_RETRY_MS * (0.5 + Math.random());
    let response, playlist;
    try {
      if (this.#options.getToken) {
        url.searchParams.set('token', await this.#options.getToken());
      }
      response = await fetch(url, { signal: AbortSignal.timeout(JOIN_TIMEOUT_MS) });
      playlist = await response.text();
    } catch {
      if (isLastUrl) {
        // A failed request does not show which end failed, so only the browser's own report blames the viewer's connection.
        this.#joinCondition = createCondition(navigator.onLine ? 'unavailable' : 'offline');
      }
      return isLastUrl ? retryMs : 0;
    }
    const reason = response.headers.get('Segrelay-Reason');
    if (response.ok) {
      this.#failedJoinCount = 0;
      this.#joinCondition = createCondition('joining', 'Reconnecting.');
      if (this.#needsJoin()) {
        this.#startSession({ url: response.url, playlist, hasSession: response.headers.has('Segrelay-Session') });
      }
    } else if (this.#session?.restartTime) {
      return 0; // The restart reuses the session, which needs no admission.
    } else if (reason === 'invalid-jwt' && this.#session && !this.#session.hasFatalError) {
      this.#joinCondition = createCondition('unavailable'); // A session outlives its JWT, and this one is still retrying.
    } else if (DENIAL_MESSAGES.has(reason)) {
      this.#closeSession(createCondition('denied', DENIAL_MESSAGES.get(reason)));
    } else if (response.status !== 404) {
      const cause = ['full', 'no-edge', 'retry-backlog'].includes(reason) ? 'full' : `unavailable (status ${response.status})`;
      this.#joinCondition = createCondition('unavailable', `The broadcast is ${cause}. Retrying.`);
    } else if (this.#joinCondition.state !== 'ended') {
      this.#joinCondition = createCondition(this.#session ? 'interrupted' : 'not-started');
    }
    return Number(response.headers.get('Retry-After')) * 1000 || retryMs;
  }

  /** @param {Join} join */
  #startSession(join) {
    this.#unplayedSessionCount = this.#hasFailedBeforePlaying() ? this.#unplayedSessionCount + 1 : 0;
    this.#sessionTime = performance.now();
    this.#closeSession(this.#joinCondition);
    const session = this.#session = new PlaybackSession(this.#video, join);
    session.hls.once(Hls.Events.LEVEL_LOADED, () => {
      if (session.endedPlaylistUrl) {
        session.hls.stopLoad();
      } else if (this.#shouldPlay) {
        this.#video.play().catch((error) => { this.#shouldPlay &&= error.name !== 'NotAllowedError'; });
      }
    });
    // Any edge takes a join, so the session's edges remain candidates when the configured URLs fail.
    const { pathname, search } = this.#joinUrls.at(-1);
    for (const edgeUrl of join.hasSession ? [join.url, ...join.playlist.match(/^https?:.*/gm) ?? []] : []) {
      const candidate = new URL(pathname + search, edgeUrl);
      if (!this.#joinUrls.some(({ origin }) => origin === candidate.origin)) {
        this.#joinUrls.push(candidate);
      }
    }
  }

  /** @param {PlayerCondition} condition */
  #closeSession(condition) {
    this.#session?.hls.destroy();
    this.#session = null;
    this.#stallTime = 0;
    this.#joinCondition = condition;
  }
}
