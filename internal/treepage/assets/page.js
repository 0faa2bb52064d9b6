// Polls the tree and renders the problems, the tables and the selected node.

/** @import { Problem, State } from './types.d.ts' */

import { createElement, formatCount, formatDelay, formatHeadroom, formatRate, updateChildren } from './format.js';
import { createActions, renderTree } from './tree.js';

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 5000;

const search = /** @type {HTMLInputElement} */ (document.getElementById('search'));
const player = /** @type {HTMLIFrameElement} */ (document.getElementById('player'));

/** @type {State} */
let state;
let watchedEdge = '';
let pollError = '';
let actionError = '';

function render() {
  renderProblems();
  if (!state) {
    return;
  }
  if (state.has_player && player.hidden) {
    document.body.classList.add('has-player');
    player.src = `watch/?embed=1&${location.search.slice(1)}`;
    player.hidden = false;
  }
  renderTable('tiers', state.tiers.map((tier) => [
    tier.tier, `${tier.ready_count}/${tier.node_count}`, formatCount(tier.on_fallback_count), formatCount(tier.viewers),
    formatHeadroom(tier.headroom), formatRate(tier.egress_kbps), formatDelay(tier.median_delay_ms), formatDelay(tier.max_delay_ms),
  ]));
  renderTable('streams', state.streams.map((stream) => [
    stream.name, stream.state, formatCount(stream.rendition_count), String(stream.newest_msn),
  ]));
  document.getElementById('ingest').textContent = `Unsaved segments: ${formatCount(state.unsaved_segments)} · Rejected uploads: ${formatCount(state.rejected_uploads)}`;
  const selected = state.nodes.find((node) => node.name === search.value.trim());
  renderDetails(selected);
  renderTree(state, selected?.name, watchedEdge || selected?.name);
}

function renderProblems() {
  /** @type {Problem[]} */
  const problems = [pollError, actionError, state?.error].filter(Boolean).map((message) => ({ severity: 'critical', message }));
  problems.push(...(state?.problems ?? []));
  if (problems.length === 0) {
    problems.push({ severity: 'ok', message: 'No problems.' });
  }
  updateChildren(document.getElementById('problems'), problems.map((problem) => {
    const item = createElement('li', '', problem.message);
    item.dataset.health = problem.severity;
    return item;
  }));
}

/**
 * @param {string} id
 * @param {string[][]} rows
 */
function renderTable(id, rows) {
  const createRow = (/** @type {string[]} */ cells) => createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
  updateChildren(document.querySelector(`#${id} tbody`), rows.map(createRow));
}

/** @param {State['nodes'][number]} [node] */
function renderDetails(node) {
  const details = document.getElementById('details');
  if (details.children.length === 0) {
    details.append(createElement('span', ''), createElement('span', ''));
  }
  updateChildren(details.children[0], node && state.processes ? [createActions(node.name, state.processes[node.name])] : []);
  if (!node) {
    details.children[1].textContent = state.has_player
      ? 'The blue path carries the video that you are watching. Kill or pause a node on it to see the failover.'
      : 'Select a node to see its state and its path from the origin.';
    return;
  }
  const facts = [node.name, node.health, node.zone];
  if (node.reporting) {
    facts.push(node.parent && `parent ${node.parent}`, `delay ${formatDelay(node.delay_ms)}`, `egress ${formatRate(node.egress_kbps)}`,
      node.tier === 'edge' && `viewers ${formatCount(node.viewers)} · headroom ${formatHeadroom(node.headroom)}`,
      `failovers ${formatCount(node.failover_count)}`, node.recent_failover && `last failover: ${node.recent_failover}`);
  }
  facts.push(...state.problems.filter((problem) => problem.nodes?.includes(node.name)).map(({ message }) => message.slice(message.indexOf(': ') + 2)));
  details.children[1].textContent = facts.filter(Boolean).join(' · ');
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
  render();
}

document.addEventListener('click', async (event) => {
  const target = /** @type {HTMLElement} */ (/** @type {Element} */ (event.target).closest('[data-name]'));
  if (target?.dataset.action) {
    const { name, action } = target.dataset;
    actionError = await sendRequest('POST', `v1/nodes/${name}/${action}`).then(() => '', (error) => `Cannot ${action} ${name}: ${error}`);
    await refreshState();
  } else if (target) {
    search.value = target.dataset.name === search.value ? '' : target.dataset.name;
    render();
  }
});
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
