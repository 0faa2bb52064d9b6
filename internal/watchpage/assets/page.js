// Starts the player and displays its state.

import { LivePlayer } from './player.js';

const MAX_EVENT_COUNT = 50;
const RENDER_INTERVAL_MS = 500;

const query = new URLSearchParams(location.search);
const video = /** @type {HTMLVideoElement} */ (document.getElementById('video'));
let stallCount = 0;

/**
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  const element = document.getElementById(id);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** @param {string} message */
function logEvent(message) {
  const list = document.getElementById('events');
  const item = document.createElement('li');
  item.textContent = `${new Date().toLocaleTimeString()} · ${message}`;
  list.prepend(item);
  list.children[MAX_EVENT_COUNT]?.remove();
}

/** @param {number | null} seconds */
const formatSeconds = (seconds) => (seconds === null ? '–' : `${seconds.toFixed(1)} s`);

/**
 * @param {LivePlayer} player
 * @returns {'live' | 'paused' | 'ended' | 'joining' | 'buffering'}
 */
function getState(player) {
  if (!video.ended && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
    return video.paused ? 'paused' : 'live';
  }
  if (player.hasEnded) {
    return 'ended';
  }
  return player.problem ? 'joining' : 'buffering';
}

/** @param {LivePlayer} player */
function renderStatus(player) {
  const { hls } = player;
  const state = getState(player);
  const edge = player.getEdgeName();
  // The rendition's name is the directory of its media playlist.
  const rendition = hls?.levels[hls.currentLevel]?.uri.split('/').at(-2) ?? '';
  const delaySeconds = hls?.playingDate && state !== 'ended' ? (Date.now() - hls.playingDate.getTime()) / 1000 : null;
  /** @type {Record<string, string>} */
  const messages = { joining: player.problem, buffering: 'Waiting for video', ended: 'The stream has ended.' };

  document.getElementById('state').dataset.state = state;
  setText('state', state);
  setText('message', messages[state] ?? '');
  setText('delay', formatSeconds(delaySeconds));
  setText('buffer', formatSeconds(hls?.mainForwardBufferInfo?.len ?? null));
  setText('rendition', rendition || '–');
  setText('edge', edge || '–');
  setText('stalls', String(stallCount));
  if (parent !== window) {
    parent.postMessage({ type: 'segrelay-playback', state, edge, rendition, delaySeconds }, '/');
  }
}

document.body.classList.toggle('embedded', query.get('embed') === '1');
video.addEventListener('waiting', () => {
  if (!video.seeking && video.played.length > 0) {
    stallCount++;
  }
});

/** @type {{stream: string, edges: import('./player.js').Edge[] | null}} */
const options = await (await fetch('options.json')).json();
const stream = query.get('stream') || options.stream;
document.title = `${stream} · segrelay`;
setText('stream', stream);

if (!options.edges?.length) {
  setText('message', 'No edge is configured.');
} else if (!Hls.isSupported()) {
  setText('message', 'This browser lacks Media Source Extensions with H.264, which hls.js requires.');
} else {
  const player = new LivePlayer(video, options.edges, `/live/${encodeURIComponent(stream)}/master.m3u8`, logEvent);
  setInterval(renderStatus, RENDER_INTERVAL_MS, player);
  player.run();
}
