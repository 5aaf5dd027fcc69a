// Builds the elements of both pages. Strings only ever become text nodes and attribute values, never markup.
"use strict";

function getElement(id) {
  return document.getElementById(id);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  for (const child of children.flat(2)) {
    element.append(child ?? "");
  }
  return element;
}

function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function computeSum(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

function findMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value), -Infinity);
}

function formatNumber(value, unit = "", digitCount = 1) {
  return Number.isFinite(value) ? value.toLocaleString("en-US", { maximumFractionDigits: digitCount }) + unit : "–";
}

// Returns "feed 9, network 2", the largest count first.
function formatCounts(counts) {
  return Object.entries(counts).sort(([, first], [, second]) => second - first)
    .map(([name, count]) => `${name} ${formatNumber(count)}`).join(", ");
}

function truncateText(text, characterCount) {
  const characters = [...text];
  return characters.length > characterCount ? characters.slice(0, characterCount - 1).join("") + "…" : text;
}

// A color is one of the classes accent, secondary, success, warning, failure and muted.
function createBadge(text, color) {
  return createHtml("span", { class: `badge ${color}` }, text);
}

function createLegend(entries) {
  return createHtml("div", { class: "legend" },
    entries.map(({ label, color }) => createHtml("span", { class: color }, label)));
}

function drawTiles(container, tiles) {
  container.replaceChildren(...tiles.map(({ label, value, note, color = "" }) =>
    createHtml("div", { class: `tile ${color}` },
      createHtml("span", { class: "note" }, label),
      createHtml("strong", {}, value),
      createHtml("span", { class: "note" }, note))));
}

function drawPlaceholder(container, text) {
  container.replaceChildren(createHtml("p", { class: "empty" }, text));
}

// The last cell of a short row spans the remaining columns. A table stays as it is while it has selected text or the
// keyboard's focus.
function drawTable(container, headers, rows, placeholder = "None") {
  const selection = getSelection();
  const hasSelection = !selection.isCollapsed && selection.containsNode(container, true);
  if (container.classList.toggle("paused", hasSelection || container.querySelector(":focus-visible") !== null) ||
    container.querySelector("td:active")) {
    return;
  }
  if (rows.length === 0) {
    drawPlaceholder(container, placeholder);
    return;
  }
  const createCell = (cell, index, row) => {
    const attributes = typeof cell === "string" ? { title: cell } : {};
    if (index === row.length - 1 && row.length < headers.length) {
      return createHtml("td", { ...attributes, colspan: headers.length - index }, createHtml("div", {}, cell));
    }
    return createHtml("td", attributes, cell);
  };
  container.replaceChildren(createHtml("table", {},
    createHtml("thead", {}, createHtml("tr", {}, headers.map((header) => createHtml("th", {}, header)))),
    createHtml("tbody", {}, rows.map((row) => createHtml("tr", {}, row.map(createCell))))));
}
