// Formats values and creates elements. Text from the cluster is only ever set as text content.

/** @param {number} [count] */
export function formatCount(count = 0) {
  return count.toLocaleString('en-US');
}

/** @param {number | null} [headroom] Absent if no edge has a limit yet. */
export function formatHeadroom(headroom) {
  return typeof headroom === 'number' ? formatCount(headroom) : '–';
}

/** @param {number | null} [milliseconds] */
export function formatDelay(milliseconds) {
  return typeof milliseconds === 'number' ? `${formatCount(milliseconds)} ms` : '–';
}

/** @param {number} [kbps] */
export function formatRate(kbps = 0) {
  const exponent = Math.min(3, Math.max(1, Math.floor(Math.log10(kbps) / 3)));
  return `${(kbps / 1000 ** exponent).toFixed(1)} ${['Mbps', 'Gbps', 'Tbps'][exponent - 1]}`;
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...(string | Node)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Makes the children of parent equal to children. It keeps each present node that is still needed, so that
 * the focus and a text selection survive a refresh.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const remaining = [...parent.childNodes].slice(index);
    const equalIndex = remaining.findIndex((node) => node.isEqualNode(child));
    const [present] = remaining;
    if (equalIndex >= 0) {
      remaining.slice(0, equalIndex).forEach((node) => node.remove());
    } else if (present?.cloneNode().isEqualNode(child.cloneNode()) && !children.slice(index).some((node) => node.isEqualNode(present))) {
      updateChildren(present, [...child.childNodes]);
    } else {
      parent.insertBefore(child, present ?? null);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((node) => node.remove());
}

/**
 * @param {string[]} names
 * @returns {(string | Node)[]} Comma-separated buttons, each of which selects a node.
 */
export function createNodeLinks(names) {
  return names.flatMap((name) => {
    const link = createElement('button', 'link', name);
    link.dataset.name = name;
    return [', ', link];
  }).slice(1);
}
