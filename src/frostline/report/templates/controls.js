// What a person does to the map: pick a layer and a moment, zoom, and ask about a mote.

const PLAY_STEP_MS = 350;
const MOST_ZOOM = 64;
const PAGES = 10; // of motes, for Page Up and Page Down

const element = (id) => document.getElementById(id);
const each = (selector, act) => document.querySelectorAll(selector).forEach(act);
const make = (tag, properties) => Object.assign(document.createElement(tag), properties);
const figure = (value, decimals = 0) => value.toLocaleString("en", { maximumFractionDigits: decimals });

const map = await BasinMap.load(element("map"), element("map-data").textContent);
const slider = element("slider");
let layer = map.layers[0];
let moment = map.moments.length - 1;
let player = null;
let cursor = -1; // the mote that the keyboard is on

function show() {
  map.paint(layer, moment);
  element("legend").replaceChildren(...(layer.ramp ? rampLegend(layer.ramp) : layer.styles.flatMap(legendEntry)));
  element("layer-note").textContent = layer.note;
  element("probe").hidden = true;
  each("[data-layer]", (button) => button.setAttribute("aria-pressed", map.layers[button.dataset.layer] === layer));
  if (!slider) return;
  const { hour, caption, date } = map.moments[moment];
  slider.value = hour;
  const when = date ? `${date} UTC (hour ${figure(hour, 2)})` : `Hour ${figure(hour, 2)}`;
  element("hour").textContent = slider.ariaValueText = when;
  element("caption").textContent = caption;
}

function rampLegend({ low, high, unit, is_high_dark }) {
  const bar = make("span", { className: "ramp" });
  bar.style.background = `linear-gradient(to ${is_high_dark ? "right" : "left"}, ${RAMP})`;
  return [figure(low, 1), bar, `${figure(high, 1)} ${unit}`, ...legendEntry(layer.absent, ABSENT)];
}

// Whatever the layer ever shows keeps its place, so that the legend holds still while the slider moves.
function legendEntry(style, value) {
  if (!layer.planes.includes(value)) return [];
  const count = map.plane(layer, moment).filter((one) => one === value).length;
  const entry = make("span", { className: count ? "entry" : "entry none" });
  const mark = make("canvas", { width: 28, height: 28 });
  paintMarks(mark.getContext("2d"), style, [[14, 14]], 9);
  entry.append(mark, `${style.label} ${figure(count)}`);
  return [entry];
}

function describe(mote) {
  const lines = map.layers.map((one) => {
    const [value, { ramp }] = [map.plane(one, moment)[mote], one];
    const amount = () => (value === ABSENT ? "–" : `${figure(value * ramp.step, 2)} ${ramp.unit}`);
    return `${one.name}: ${ramp ? amount() : one.styles[value].label}`;
  });
  const place = map.placeText(...map.positions.subarray(2 * mote, 2 * mote + 2));
  const name = map.names[mote] ? ` (${map.names[mote]})` : "";
  return [`Mote ${mote}${name}${map.origin ? "\n" : " at "}${place}`, ...lines].join("\n");
}

function probe({ offsetX: x, offsetY: y }, mote = map.moteNear(x, y)) {
  const box = element("probe");
  box.hidden = mote === null;
  if (box.hidden) return;
  box.textContent = describe(mote);
  box.style.left = `${Math.max(x + 14 + box.offsetWidth < map.width ? x + 14 : x - 14 - box.offsetWidth, 0)}px`;
  box.style.top = `${Math.max(Math.min(y + 14, map.height - box.offsetHeight), 0)}px`;
}

// The keys go from mote to mote in the order of their ids. Each is ringed, and brought into view if it is not.
function readByKeys(event) {
  const page = Math.ceil(map.motes / PAGES);
  const steps = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, PageUp: -page, PageDown: page, Home: -map.motes, End: map.motes };
  const [step, factor] = [steps[event.key], { "+": 2, "=": 2, "-": 0.5 }[event.key]];
  if (!(step || factor) || event.altKey || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  cursor = Math.min(Math.max(cursor + (step ?? 0), 0), map.motes - 1);
  if (factor) zoomBy(factor);
  const [x, y] = map.placeOf(cursor);
  if (x < 0 || x > map.width || y < 0 || y > map.height) map.pan(x - map.width / 2, y - map.height / 2);
  show();
  map.paintPin(map.canvas.getContext("2d"), { label: "", place_m: map.positions.subarray(2 * cursor, 2 * cursor + 2) });
  const [offsetX, offsetY] = map.placeOf(cursor);
  probe({ offsetX, offsetY }, cursor);
}

// The ground under the point (x, y), in pixels from the middle, stays where it is.
function zoomBy(factor, x = 0, y = 0) {
  const before = map.zoom;
  map.zoom = Math.min(Math.max(before * factor, 1), MOST_ZOOM);
  map.pan(x * (1 - before / map.zoom), y * (1 - before / map.zoom));
  map.canvas.classList.toggle("zoomed", map.zoom > 1);
  show();
}

function goTo(number) {
  moment = Math.min(Math.max(number, 0), map.moments.length - 1);
  show();
}

function goToHour(hour) {
  const gaps = map.moments.map((one) => Math.abs(one.hour - hour));
  goTo(gaps.indexOf(Math.min(...gaps)));
}

function setPlaying(playing) {
  const isAtEnd = () => moment === map.moments.length - 1;
  clearInterval(player);
  player = playing ? setInterval(() => (isAtEnd() ? setPlaying(false) : goTo(moment + 1)), PLAY_STEP_MS) : null;
  element("play").textContent = playing ? "Pause" : "Play";
  if (playing && isAtEnd()) goTo(0);
}

function wireMap() {
  const { canvas } = map;
  let held = null;
  each("[data-layer]", (button) => (button.onclick = () => { layer = map.layers[button.dataset.layer]; show(); }));
  each("[data-zoom]", (button) => (button.onclick = () => zoomBy(Number(button.dataset.zoom))));
  canvas.ondblclick = (event) => zoomBy(2, event.offsetX - map.width / 2, event.offsetY - map.height / 2);
  canvas.onpointerdown = (event) => { held = event; probe(event); };
  canvas.onpointerleave = (event) => { if (event.pointerType === "mouse") element("probe").hidden = true; };
  canvas.onpointermove = (event) => {
    if (!event.buttons || !held || map.zoom === 1) return probe(event);
    map.pan(held.clientX - event.clientX, held.clientY - event.clientY);
    held = event;
    show();
  };
  canvas.onkeydown = readByKeys;
  canvas.onblur = show;
  new ResizeObserver(show).observe(canvas);
}

function wireClock() {
  slider.oninput = () => { setPlaying(false); goToHour(slider.valueAsNumber); };
  slider.onkeydown = (event) => {
    // Moments are not evenly spaced, so the keys step among them and not by a length of time.
    const step = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1 }[event.key];
    if (!step) return;
    event.preventDefault();
    goTo(moment + step);
  };
  element("play").onclick = () => setPlaying(player === null);
  each("[data-hour]", (button) => (button.onclick = () => {
    layer = map.layers.find(({ name }) => name === button.dataset.show);
    goToHour(Number(button.dataset.hour));
  }));
}

show();
wireMap();
if (slider) wireClock();
