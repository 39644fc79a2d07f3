// Every string reaches the page as a text node or an attribute value, never as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const createElement = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createShape = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const getKey = (node) => node.dataset?.key;

// Updates the children of parent in place, and never moves one, so that focus and scroll positions stay.
// A child with data-key matches only one with the same key. One that holds the focus is not removed.
function updateChildren(parent, nodes) {
  const remainingKeys = new Set(nodes.map(getKey));
  const isObsolete = (child) => getKey(child) !== undefined && !remainingKeys.has(getKey(child));
  const removeChild = (child) => child.contains(document.activeElement) || child.remove();
  const children = [...parent.childNodes];
  for (const node of nodes) {
    while (children.length > 0 && isObsolete(children[0])) removeChild(children.shift());
    if (children[0]?.nodeName === node.nodeName && getKey(children[0]) === getKey(node)) updateNode(children.shift(), node);
    else parent.insertBefore(node, children[0] ?? null);
    remainingKeys.delete(getKey(node));
  }
  for (const child of children) getKey(child) === undefined ? child.remove() : removeChild(child);
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) node.setAttribute(name, value);
  updateChildren(node, [...template.childNodes]);
}

export const setChildren = (id, ...children) => updateChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);

// rowKeys, if given, identify the rows across updates.
export const createTable = (headings, rows, rowKeys) =>
  createElement("table", {},
    createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
    rows.map((cells, index) => createElement("tr", rowKeys ? { "data-key": rowKeys[index] } : {},
      cells.map((cell, column) => createElement("td", { "data-heading": headings[column] }, cell)))));

export const formatTime = (time) => `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`;

export const createLabel = (style, text) => createElement("span", { class: `accent ${style}` }, text);

export const formatNumber = (number) => Math.round(number).toLocaleString("en-US");
