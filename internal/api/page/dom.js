// Element builders, and a redraw that disturbs nothing. Children that are strings become
// text nodes, so nothing that a mesh file or a record holds is ever parsed as markup.

// A number, a range or a time of day. Longer runs of digits are part of a name, and may wrap.
const NUMBER = /([≈-]?\d[\d,.:]{0,14}(?:E-?\d+)?(?:–\d[\d,.]{0,14}(?:E-?\d+)?)?%?)/;

// These would turn a name around, and the page's own words after it.
const DIRECTION_CONTROL = /[\u202a-\u202e\u2066-\u2069]/g;
const spelled = (text) => text.replace(DIRECTION_CONTROL, (control) => `\\u${control.charCodeAt(0).toString(16)}`);

// unbroken keeps each number in a text on one line.
function unbroken(text) {
  const parts = text.split(NUMBER);
  if (parts.length === 1) return text;
  const whole = document.createElement("span");
  whole.append(...parts.map((part, i) => (i % 2 ? Object.assign(document.createElement("span"), { className: "n", textContent: part }) : part)).filter(Boolean));
  return whole;
}

function fill(element, classes, children) {
  element.classList.add(...classes);
  for (const child of children.flat(Infinity)) {
    if (typeof child === "string") {
      element.append(unbroken(spelled(child)));
    } else if (child instanceof Node) {
      element.append(child);
    } else if (child) {
      setProperties(element, child);
    }
  }
  return element;
}

// Styles go through the CSSOM: the content policy forbids style attributes.
function setProperties(element, { style, on, ...attributes }) {
  for (const [name, value] of Object.entries(style ?? {})) element.style.setProperty(name, value);
  if (on) listen(element, on);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
}

// The listeners are kept on the element, so that a redraw can replace them.
const dispatch = (event) => event.currentTarget.on[event.type]?.(event);

function listen(element, on) {
  element.on = on;
  for (const type of Object.keys(on)) element.addEventListener(type, dispatch);
}

// html("p.note", {title: "x"}, "text") makes an element. False, null and undefined children are skipped.
export function html(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return fill(document.createElement(tag), classes, children);
}

export function svg(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, children);
}

const same = (a, b) => a.nodeName === b.nodeName && a.id === b.id;

// patch makes parent's children like the fresh ones, keeping every node that it can. A click
// in progress, a selection, the focus and an open <details> all belong to nodes, and so last.
export function patch(parent, fresh) {
  const ids = new Set(fresh.map((node) => node.id));
  for (const old of [...parent.children]) if (old.id && !ids.has(old.id)) old.remove();
  let old = parent.firstChild;
  for (const node of fresh) {
    if (old && same(old, node)) {
      update(old, node);
      old = old.nextSibling;
    } else {
      parent.insertBefore(node, old);
    }
  }
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
}

function update(old, node) {
  if (node instanceof Text) {
    if (old.data !== node.data) old.data = node.data;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...node.getAttributeNames()])) {
    const value = node.getAttribute(name);
    if (name === "open" || value === old.getAttribute(name)) continue;
    if (name === "style") old.style.cssText = node.style.cssText;
    else if (value === null) old.removeAttribute(name);
    else old.setAttribute(name, value);
  }
  if (old.on || node.on) listen(old, node.on ?? {});
  patch(old, [...node.childNodes]);
}

// holdingStill keeps what the reader is looking at in its place while change adds or removes things above it.
export function holdingStill(change) {
  const place = (element) => ({ element, top: element.getBoundingClientRect().top });
  const focused = [document.activeElement].filter((element) => element?.closest("main")).map(place);
  const parts = [...document.querySelectorAll(".card, .row")].map(place);
  const anchors = scrollY > 0 ? [...focused, ...parts].filter(({ top }) => top >= 0 && top < innerHeight) : [];
  const around = scrollY > 0 ? parts.filter(({ top }) => top < 0).slice(-1) : []; // one card may fill the screen
  change();
  const anchor = [...anchors, ...around].find(({ element }) => element.isConnected);
  const moved = anchor ? place(anchor.element).top - anchor.top : 0;
  if (moved !== 0) scrollBy(0, moved);
}

// own reads a key that users chose, which may be "constructor" or the like.
export const own = (object, key) => (object && Object.hasOwn(object, key) ? object[key] : undefined);
