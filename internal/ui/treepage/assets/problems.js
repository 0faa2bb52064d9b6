// Renders the list of problems, in which each node's name selects that node.

/** @import { Problem, State } from './types.d.ts' */

import { createElement, createNodeLinks, updateChildren } from './format.js';

const COLLAPSED_NAME_COUNT = 3;

const list = document.getElementById('problems');
/** @type {Set<string>} The conditions whose nodes are all listed. */
const expandedConditions = new Set();

/**
 * @param {Problem} problem A problem with nodes.
 * @returns {string} Its message without the leading names.
 */
export function getCondition({ message }) {
  return message.slice(message.indexOf(': ') + 2);
}

/** @param {string} condition */
export function toggleCondition(condition) {
  if (!expandedConditions.delete(condition)) {
    expandedConditions.add(condition);
  }
}

/**
 * @param {State | undefined} state
 * @param {string[]} pageErrors
 */
export function renderProblems(state, pageErrors) {
  /** @type {Problem[]} */
  const problems = [...pageErrors, state?.error].filter(Boolean).map((message) => ({ severity: 'critical', message }));
  // The last report of a stopped process takes seconds to expire.
  for (const { name, reporting } of state?.nodes ?? []) {
    if (reporting && (state.processes?.[name] ?? 'running') !== 'running') {
      problems.push({ severity: 'critical', message: `${name}: process ${state.processes[name]}`, nodes: [name] });
    }
  }
  problems.push(...(state?.problems ?? []));
  if (problems.length === 0) {
    problems.push({ severity: 'ok', message: 'No problems.' });
  }
  updateChildren(list, problems.map(createItem));
}

/** @param {Problem} problem */
function createItem(problem) {
  const item = createElement('li', '', problem.message);
  item.dataset.health = problem.severity;
  if (!problem.nodes) {
    return item;
  }
  const condition = getCondition(problem);
  const hiddenCount = problem.nodes.length - COLLAPSED_NAME_COUNT;
  if (hiddenCount <= 1) {
    item.replaceChildren(...createNodeLinks(problem.nodes), `: ${condition}`);
    return item;
  }
  const isExpanded = expandedConditions.has(condition);
  const toggle = createElement('button', 'link', isExpanded ? '(show fewer)' : `and ${hiddenCount} more`);
  toggle.dataset.condition = condition;
  toggle.ariaExpanded = String(isExpanded);
  item.replaceChildren(...createNodeLinks(isExpanded ? problem.nodes : problem.nodes.slice(0, COLLAPSED_NAME_COUNT)), ' ', toggle, `: ${condition}`);
  return item;
}
