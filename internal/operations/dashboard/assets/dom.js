// Every string reaches the page as a text node or an attribute value, never as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const createElement = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createShape = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const renderedChildren = new Map();

// Replaces only the children that differ from the last call, which preserves focus, selection and open details.
export function setChildren(id, ...children) {
  const parent = document.getElementById(id);
  const nodes = [...createElement("div", {}, ...children).childNodes];
  const previous = renderedChildren.get(id) ?? [];
  renderedChildren.set(id, nodes.map((node) => node.cloneNode(true)));
  nodes.forEach((node, index) => {
    if (!parent.childNodes[index]) parent.append(node);
    else if (!node.isEqualNode(previous[index])) parent.childNodes[index].replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export const createTable = (headings, rows) =>
  createElement("table", {},
    createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
    rows.map((cells) => createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)))));

export const createLabel = (style, text) => createElement("span", { class: `accent ${style}` }, text);

export const formatNumber = (number) => Math.round(number).toLocaleString("en-US");
