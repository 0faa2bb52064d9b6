// Draws the nodes: as linked cards in a small cluster, and as one cell each in a large one.

/** @import { ProcessState, State, TreeNode } from './types.d.ts' */

import { createElement, formatCount, formatDelay, updateChildren } from './format.js';

const MAX_CARDS_PER_TIER = 8;
const MIN_CARD_WIDTH_PX = 96;

/** @type {Record<ProcessState, string[]>} */
const ACTIONS_BY_PROCESS_STATE = { running: ['Kill', 'Pause'], paused: ['Kill', 'Resume'], stopped: ['Restart'] };

const container = document.getElementById('tree');
/** @type {Map<string, HTMLElement>} */
const elementsByName = new Map();
let layoutKey = '';

/**
 * @param {string} name
 * @param {ProcessState} [processState] Undefined if the page cannot control the node.
 */
export function createActions(name, processState) {
  const buttons = (ACTIONS_BY_PROCESS_STATE[processState] ?? []).map((label) => {
    const button = createElement('button', '', label);
    Object.assign(button.dataset, { action: label.toLowerCase(), name });
    button.ariaLabel = `${label} ${name}`;
    return button;
  });
  return createElement('span', 'actions', ...buttons);
}

/**
 * @param {State} state
 * @param {TreeNode[]} selectedNodes
 * @param {string} pathEndName The node whose chain of parents is highlighted.
 */
export function renderTree(state, selectedNodes, pathEndName) {
  const tiers = ['origin', 'shield', 'regional', 'edge'].map((tier) => state.nodes.filter((node) => node.tier === tier)).filter((nodes) => nodes.length > 0);
  const isCompact = tiers.some((nodes) => nodes.length > Math.min(MAX_CARDS_PER_TIER, container.clientWidth / MIN_CARD_WIDTH_PX));
  const key = isCompact + state.nodes.map((node) => `${node.name} ${node.tier} ${node.preferred_parent}`).join();
  if (key !== layoutKey) {
    layoutKey = key;
    buildLayout(tiers, isCompact);
  }
  const path = new Set();
  for (let name = pathEndName; name && !path.has(name); name = state.nodes.find((node) => node.name === name)?.parent) {
    path.add(name);
  }
  for (const node of state.nodes) {
    const element = elementsByName.get(node.name);
    const processState = state.processes?.[node.name];
    element.dataset.health = isRunning(processState) ? node.health : 'critical';
    element.classList.toggle('on-path', path.has(node.name));
    element.classList.toggle('selected', selectedNodes.includes(node));
    if (!isCompact) {
      renderCard(element, node, processState);
    }
  }
  const linkedNodes = isCompact ? [] : state.nodes.filter((node) => elementsByName.has(node.parent) && isRunning(state.processes?.[node.name]));
  updateChildren(document.getElementById('links'), linkedNodes.map((node) => createLink(node, path.has(node.name))));
}

/** @param {ProcessState} [processState] */
function isRunning(processState = 'running') {
  return processState === 'running';
}

/**
 * Orders each tier by the position of its preferred parents, so that links cross only after a failover.
 * @param {TreeNode[][]} tiers
 * @param {boolean} isCompact
 */
function buildLayout(tiers, isCompact) {
  elementsByName.clear();
  container.classList.toggle('compact', isCompact);
  /** @type {string[]} */
  const order = [];
  const rows = tiers.map((nodes) => {
    nodes.sort((a, b) => order.indexOf(a.preferred_parent) - order.indexOf(b.preferred_parent));
    order.push(...nodes.map((node) => node.name));
    for (const { name } of nodes) {
      const element = isCompact
        ? createElement('span', 'node cell')
        : createElement('div', 'node card', createElement('strong', '', name), createElement('div', ''), createElement('div', ''));
      element.dataset.name = element.title = name;
      elementsByName.set(name, element);
    }
    return isCompact ? createGroups(nodes) : createElement('div', 'row', ...nodes.map((node) => elementsByName.get(node.name)));
  });
  document.getElementById('rows').replaceChildren(...rows);
}

/** @param {TreeNode[]} nodes The nodes of one tier. */
function createGroups(nodes) {
  const getLabel = (/** @type {TreeNode} */ node) => (node.preferred_parent ? `under ${node.preferred_parent}` : node.name);
  const labels = [...new Set(nodes.map(getLabel))].sort((a, b) => a.localeCompare(b, 'en', { numeric: true }));
  const groups = labels.map((label) => {
    const cells = nodes.filter((node) => getLabel(node) === label).map((node) => elementsByName.get(node.name));
    return createElement('div', 'group', createElement('small', '', label), ...cells);
  });
  const heading = `${nodes[0].tier}s${nodes[0].preferred_parent ? ', by preferred parent' : ''}`;
  return createElement('div', '', createElement('h2', '', heading), createElement('div', 'groups', ...groups));
}

/**
 * @param {HTMLElement} card
 * @param {TreeNode} node
 * @param {ProcessState} [processState]
 */
function renderCard(card, node, processState) {
  let lines = [`delay ${formatDelay(node.delay_ms)}`, node.tier === 'edge' ? `viewers ${formatCount(node.viewers)}` : `failovers ${formatCount(node.failover_count)}`];
  if (!isRunning(processState) || !node.reporting) {
    lines = [isRunning(processState) ? 'not reporting' : processState, '\u00a0'];
  }
  updateChildren(card.children[1], lines.map((line) => createElement('small', '', line)));
  updateChildren(card.children[2], [createActions(node.name, processState)]);
}

/**
 * @param {TreeNode} node
 * @param {boolean} isOnPath
 */
function createLink(node, isOnPath) {
  const origin = container.getBoundingClientRect();
  const [parent, child] = [node.parent, node.name].map((name) => elementsByName.get(name).getBoundingClientRect());
  const [startX, startY] = [parent.left + parent.width / 2 - origin.left, parent.bottom - origin.top];
  const [endX, endY] = [child.left + child.width / 2 - origin.left, child.top - origin.top];
  const middleY = (startY + endY) / 2;
  const link = document.createElementNS('http://www.w3.org/2000/svg', 'path');
  link.setAttribute('d', `M${startX},${startY} C${startX},${middleY} ${endX},${middleY} ${endX},${endY}`);
  Object.assign(link.dataset, { child: node.name, parent: node.parent });
  link.classList.toggle('fallback', node.parent !== node.preferred_parent);
  link.classList.toggle('on-path', isOnPath);
  return link;
}
