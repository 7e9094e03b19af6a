// Updates the page in place, so that a tap is neither lost nor delivered to another row's button.

/** Covers the interval of a double tap, and a user's reaction time to a layout change. */
const TAP_GUARD_MS = 700;
/** A redraw waits at most this long for the release of a pointer. */
const MAX_PRESS_MS = 2000;

/** When each button last moved onto the position of another one. @type {WeakMap<EventTarget, number>} */
const displacementTimes = new WeakMap();
/** @type {Promise<unknown> | null} */
let pointerRelease = null;

/** @param {Node} node */
function getIdentity(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ""}`;
}

/** Makes `current` equal to `target`, including its click handler. @param {Node} current @param {Node} target */
function patchNode(current, target) {
  if (!(current instanceof HTMLElement && target instanceof HTMLElement)) {
    if (current.nodeValue !== target.nodeValue) current.nodeValue = target.nodeValue;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!target.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of target.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  current.onclick = target.onclick;
  patchChildren(current, [...target.childNodes]);
}

/** Replaces the children of `parent`, reusing each node whose tag and key match. @param {Element} parent @param {Node[]} targets */
export function patchChildren(parent, targets) {
  /** @type {Map<string, ChildNode[]>} */
  const unusedNodes = new Map();
  for (const node of parent.childNodes) {
    unusedNodes.set(getIdentity(node), [...(unusedNodes.get(getIdentity(node)) ?? []), node]);
  }
  const reusedNodes = targets.map((target) => unusedNodes.get(getIdentity(target))?.shift());
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  for (const [index, target] of targets.entries()) {
    const node = reusedNodes[index] ?? target;
    if (node !== target) patchNode(node, target);
    if (node !== parent.childNodes.item(index)) parent.insertBefore(node, parent.childNodes.item(index));
  }
}

function measureVisibleButtons() {
  return [...document.querySelectorAll("main button")]
    .map((button) => ({ button, box: button.getBoundingClientRect() }))
    .filter(({ box }) => box.bottom > 0 && box.top < innerHeight);
}

/** @param {DOMRect} first @param {DOMRect} second */
function hasOverlap(first, second) {
  return (
    first.left < second.right && second.left < first.right && first.top < second.bottom && second.top < first.bottom
  );
}

/**
 * Runs `update` once no pointer is pressed.
 *
 * @param {() => void} update Changes the document.
 * @param {boolean} isNavigation Whether the user selected other rows, and so expects other buttons.
 */
export async function redrawPage(update, isNavigation = false) {
  while (pointerRelease) await pointerRelease;
  const previousLayout = isNavigation ? [] : measureVisibleButtons();
  update();
  for (const { button, box } of measureVisibleButtons()) {
    if (previousLayout.some((previous) => previous.button !== button && hasOverlap(previous.box, box))) {
      displacementTimes.set(button, performance.now());
    }
  }
}

/** Whether a tap on `button` may have been aimed at the previous button at its position. @param {EventTarget} button */
export function isDisplaced(button) {
  return performance.now() - (displacementTimes.get(button) ?? -Infinity) < TAP_GUARD_MS;
}

/** Disables the buttons in `container` until `TAP_GUARD_MS` after `work` ends. @param {HTMLElement} container @param {Promise<unknown>} work */
export function suspendButtons(container, work = Promise.resolve()) {
  const suspension = String(performance.now());
  container.ariaDisabled = "true";
  container.dataset.suspension = suspension;
  const resumeButtons = () => {
    if (container.dataset.suspension === suspension) container.ariaDisabled = null;
  };
  work.finally(() => setTimeout(resumeButtons, TAP_GUARD_MS));
}

/** @param {MouseEvent} event */
function discardSuspendedClick(event) {
  if (!(event.target instanceof Element && event.target.closest("[aria-disabled=true] button"))) return;
  event.preventDefault();
  event.stopPropagation();
}

function trackPointerPress() {
  const listeners = new AbortController();
  pointerRelease ??= new Promise((resolve) => {
    // The zero timeout lets the click's handlers run first.
    for (const type of ["click", "pointercancel"]) {
      addEventListener(type, () => setTimeout(resolve), { capture: true, signal: listeners.signal });
    }
    setTimeout(resolve, MAX_PRESS_MS);
  }).then(() => {
    listeners.abort();
    pointerRelease = null;
  });
}

addEventListener("click", discardSuspendedClick, { capture: true });
addEventListener("pointerdown", trackPointerPress, { capture: true });
