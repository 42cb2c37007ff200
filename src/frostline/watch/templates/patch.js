// Brings a part of the page up to date in place. What stays keeps its node, and so the focus and any selection.

const CONTROLS = "a, button";

// A control is known by what it does, so that no update gives the one under a finger another meaning.
const deedOf = control => JSON.stringify([control.nodeName, control.getAttribute("href"), control.dataset]);

// Any other node is known by its id, or else by its first control, wherever it stands among its siblings.
function keyOf(node) {
  if (!(node instanceof Element)) return "";
  if (node.matches(CONTROLS)) return deedOf(node);
  const control = node.querySelector(CONTROLS);
  return node.id || (control ? deedOf(control) : "");
}

function patchChildren(parent, model) {
  const unused = [...parent.childNodes];
  const nodes = [...model.childNodes].map(wanted => {
    const key = keyOf(wanted);
    const at = unused.findIndex(node => node.nodeName === wanted.nodeName && keyOf(node) === key);
    return at < 0 ? wanted : patchNode(unused.splice(at, 1)[0], wanted);
  });
  for (const node of unused) node.remove();
  // A node that is moved loses the focus, so the others move round it.
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next || node.contains(document.activeElement)) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function patchNode(node, model) {
  if (node.isEqualNode(model)) return node;
  if (!(node instanceof Element)) return Object.assign(node, { data: model.data });
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) node.setAttribute(name, value);
  patchChildren(node, model);
  return node;
}

export function patch(panel, html) {
  const focused = panel.contains(document.activeElement) && document.activeElement;
  const model = document.createElement("template");
  model.innerHTML = html;
  patchChildren(panel, model.content);
  if (!focused || focused.isConnected) return;
  // Its twin takes the focus, or else the panel, from where Tab goes on.
  const twin = [...panel.querySelectorAll(CONTROLS)].find(control => deedOf(control) === deedOf(focused));
  if (!twin) panel.tabIndex = -1;
  (twin ?? panel).focus({ preventScroll: true });
}
