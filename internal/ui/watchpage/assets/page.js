// Starts the player and displays its status.

const MAX_EVENT_COUNT = 50;

const query = new URLSearchParams(location.search);
let lastEdge = '';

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

/** @param {PlayerStatus} status */
function renderStatus(status) {
  document.getElementById('state').dataset.state = status.state;
  setText('state', status.state.replace('-', ' '));
  setText('message', status.message);
  setText('delay', formatSeconds(status.delaySeconds));
  setText('buffer', formatSeconds(status.bufferSeconds));
  setText('rendition', status.rendition || '–');
  setText('edge', status.edge || '–');
  setText('stalls', String(status.stallCount));
  if (status.edge && status.edge !== lastEdge) {
    logEvent(lastEdge ? `Moved from ${lastEdge} to ${status.edge}` : `Joined ${status.edge}`);
    lastEdge = status.edge;
  }
  if (parent !== window) {
    parent.postMessage({ type: 'segrelay-playback', ...status }, '/');
  }
}

document.body.classList.toggle('embedded', query.get('embed') === '1');

/** @type {{stream: string, latency: string, edge_urls: string[] | null}} */
const options = await (await fetch('options.json')).json();
const stream = query.get('stream') || options.stream;
document.title = `${stream} · segrelay`;
setText('stream', stream);

if (options.edge_urls?.length) {
  const parameters = [['token', query.get('token')], ['latency', query.get('latency') ?? options.latency]];
  const joinQuery = new URLSearchParams(parameters.filter(([, value]) => value));
  const joinUrls = options.edge_urls.map((url) => `${url}/live/${encodeURIComponent(stream)}/master.m3u8?${joinQuery}`);
  new SegrelayPlayer(document.querySelector('video'), joinUrls, { onStatus: renderStatus });
} else {
  setText('message', 'No edge is configured.');
}

export {};
