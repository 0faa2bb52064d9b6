// Polls the tree and renders the problems, the tables and the selected node.

/** @import { AudienceRow, State, TreeNode } from './types.d.ts' */

import { createElement, createNodeLinks, formatCount, formatDelay, formatHeadroom, formatRate, updateChildren } from './format.js';
import { getCondition, renderProblems, toggleCondition } from './problems.js';
import { createActions, renderTree } from './tree.js';

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 5000;
const ACTION_ERROR_DURATION_MS = 5000;
const MAX_LISTED_MATCH_COUNT = 12;

const search = /** @type {HTMLInputElement} */ (document.getElementById('search'));
const player = /** @type {HTMLIFrameElement} */ (document.getElementById('player'));

/** @type {State} */
let state;
let watchedEdge = '';
let pollError = '';
let actionError = { message: '', expiryTime: 0 };
// A poll renders nothing during a click, because a row that appears above the pointer would move its target.
let isPointerDown = false;

function render() {
  renderProblems(state, [pollError, performance.now() < actionError.expiryTime ? actionError.message : '']);
  if (!state) {
    return;
  }
  if (state.has_player && !player.src) {
    document.body.classList.add('has-player');
    player.src = `watch/?embed=1&${location.search.slice(1)}`;
    document.getElementById('watch-link').setAttribute('href', `watch/${location.search}`);
    document.getElementById('player-section').hidden = false;
  }
  renderTable('tiers', state.tiers.map((tier) => [
    tier.tier, `${tier.ready_count}/${tier.node_count}`, formatCount(tier.on_fallback_count), formatCount(tier.viewers),
    formatHeadroom(tier.headroom), formatRate(tier.egress_kbps), formatDelay(tier.median_delay_ms), formatDelay(tier.max_delay_ms),
  ]));
  renderTable('streams', state.streams.map((stream) => [
    stream.name, stream.state, formatCount(stream.rendition_count), String(stream.newest_msn),
  ]));
  document.getElementById('ingest').textContent = `Unsaved segments: ${formatCount(state.unsaved_segments)} · Rejected uploads: ${formatCount(state.rejected_uploads)}`;
  renderTable('audience', sumViewers(state.audience, 'stream').map(([stream, viewerCount]) => {
    const rows = state.audience.filter((row) => row.stream === stream);
    return [stream, formatCount(viewerCount), formatSums(sumViewers(rows, 'rendition')), formatSums(sumViewers(rows, 'zone'))];
  }));
  const matches = findNodes(search.value);
  renderDetails(matches);
  renderTree(state, matches, watchedEdge || (matches.length === 1 ? matches[0].name : ''));
}

/**
 * @param {AudienceRow[]} rows
 * @param {'stream' | 'rendition' | 'zone'} key
 * @returns {[string, number][]} The number of viewers for each value of key.
 */
function sumViewers(rows, key) {
  const sums = new Map();
  for (const row of rows) {
    sums.set(row[key], (sums.get(row[key]) ?? 0) + row.viewers);
  }
  return [...sums];
}

/** @param {[string, number][]} sums */
function formatSums(sums) {
  return sums.map(([name, viewerCount]) => `${name || 'none'}:\u00a0${formatCount(viewerCount)}`).join(' · ');
}

/**
 * @param {string} query
 * @returns {TreeNode[]} The node named query, or else those whose name, zone or addresses contain each of its words.
 */
function findNodes(query) {
  const words = query.toLowerCase().match(/\S+/g);
  if (!words) {
    return [];
  }
  const named = state.nodes.find((node) => node.name.toLowerCase() === words.join('-'));
  return named ? [named] : state.nodes.filter((node) => {
    const text = [node.name, node.zone, node.peer_address, node.url].join(' ').toLowerCase();
    return words.every((word) => text.includes(word));
  });
}

/**
 * @param {string} id
 * @param {string[][]} rows
 */
function renderTable(id, rows) {
  const createRow = (/** @type {string[]} */ cells) => createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
  updateChildren(document.querySelector(`#${id} tbody`), rows.map(createRow));
}

/** @param {TreeNode[]} matches */
function renderDetails(matches) {
  const [actions, description] = document.getElementById('details').children;
  const node = matches.length === 1 ? matches[0] : null;
  updateChildren(actions, node && state.processes ? [createActions(node.name, state.processes[node.name])] : []);
  const content = createElement('span', '');
  if (node) {
    content.append(describeNode(node));
  } else if (matches.length > 0) {
    const names = matches.slice(0, MAX_LISTED_MATCH_COUNT).map(({ name }) => name);
    content.append(`${formatCount(matches.length)} nodes match: `, ...createNodeLinks(names), matches.length > names.length ? ', …' : '');
  } else if (search.value.trim()) {
    content.append('No node matches.');
  } else {
    content.append(state.has_player
      ? 'The blue path carries the video that you are watching. Kill or pause a node on it to see the failover.'
      : 'Select a node to see its state and its path from the origin.');
  }
  updateChildren(description, [content]);
}

/** @param {TreeNode} node */
function describeNode(node) {
  const history = state.histories[node.name];
  const formatTime = (/** @type {string} */ time) => new Date(time).toLocaleString([], { dateStyle: 'short', timeStyle: 'medium' });
  const processState = state.processes?.[node.name] ?? 'running';
  const facts = [
    node.name, node.reporting && processState !== 'running' ? processState : `${node.health} since ${formatTime(history.health_since)}`,
    ...state.problems.filter((problem) => problem.nodes?.includes(node.name)).map(getCondition),
    node.zone, `address ${node.peer_address}`, node.tier === 'edge' && node.url,
    history.last_parent && `${node.parent ? 'parent' : 'last parent'} ${history.last_parent}`,
  ];
  if (node.reporting) {
    facts.push(`delay ${formatDelay(node.delay_ms)}`, `egress ${formatRate(node.egress_kbps)}`,
      node.tier === 'edge' && `viewers ${formatCount(node.viewers)} · headroom ${formatHeadroom(node.headroom)}`,
      `failovers ${formatCount(node.failover_count)}`, node.recent_failover && `last failover: ${node.recent_failover}`);
  } else {
    facts.push(history.last_seen ? `last seen ${formatTime(history.last_seen)}` : 'not seen since the page\'s server started');
  }
  return facts.filter(Boolean).join(' · ');
}

/**
 * @param {string} method
 * @param {string} url
 */
async function sendRequest(method, url) {
  const response = await fetch(url, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}

async function refreshState() {
  try {
    state = await (await sendRequest('GET', 'v1/tree')).json();
    pollError = '';
  } catch (error) {
    pollError = `This page is out of date because its server does not answer: ${error}`;
  }
  if (!isPointerDown) {
    render();
  }
}

/**
 * @param {string} name
 * @param {string} action
 */
async function runAction(name, action) {
  const message = await sendRequest('POST', `v1/nodes/${name}/${action}`).then(() => '', (error) => `Cannot ${action} ${name}: ${error.message}`);
  actionError = { message, expiryTime: performance.now() + ACTION_ERROR_DURATION_MS };
  await refreshState();
}

document.addEventListener('click', (event) => {
  const target = /** @type {HTMLElement} */ (/** @type {Element} */ (event.target).closest('[data-name], [data-condition]'));
  // The second click of a double click would hit the button that replaced the first one's.
  if (!target || event.detail > 1) {
    return;
  }
  const { name, action, condition } = target.dataset;
  if (action) {
    runAction(name, action);
  } else if (condition) {
    toggleCondition(condition);
  } else {
    search.value = name === search.value && target.matches('.node') ? '' : name;
  }
  render();
});
// The page gets no pointerup after a context menu, or over the player's frame, so later events correct the state.
for (const type of /** @type {const} */ (['pointerdown', 'pointermove', 'pointerup', 'pointercancel', 'pointerout'])) {
  document.addEventListener(type, (event) => {
    isPointerDown = event.buttons === 1 && type !== 'pointercancel' && type !== 'pointerout';
  });
}
window.addEventListener('resize', () => state && render());
search.addEventListener('input', render);
window.addEventListener('message', (event) => {
  if (event.source === player.contentWindow && event.data?.type === 'segrelay-playback') {
    watchedEdge = event.data.edge;
  }
});

for (;;) {
  await refreshState();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
