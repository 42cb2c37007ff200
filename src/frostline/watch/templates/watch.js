// Asks the server for the state of the survey, again and again, and shows it. All the working out is the server's.

import { readByKeys } from "./keys.js";
import { patch } from "./patch.js";

const PAUSE_MS = 1000;
const PAUSE_FACTOR = 3; // times as long as an update took, so that a large survey leaves most of a core free
const PATIENCE_MS = 60000;
const OVERDUE_MS = 5000; // after which the page says that it is waiting
const PRESS_MAX_MS = 10000; // a press on a scroll bar may never be seen to end
const ZOOM_MAX = 256;
const AUTHORIZATION = { Authorization: `Bearer ${new URLSearchParams(location.search).get("token")}` };

const element = id => document.getElementById(id);
const map = element("map-figure");
const shown = new Map(); // by element: what it was last given, so that nothing is drawn again for nothing
let chosen; // the layer, its depth, the mote and others to compare
let seen = "";
let asked = 0;
let timer;
let zoom = 1;
let moves = 0; // of the map by this script. Until the next, plotly.js keeps it where the reader has dragged it
let mapFigure;
let selected;
let destination; // the section to go to, once it has been drawn and so has its place
let release; // while a pointer is down, a promise of its click. No update may move what is under it

function isNew(target, content) {
  const differs = shown.get(target) !== content;
  shown.set(target, content);
  return differs;
}

function fill(target, html) {
  if (isNew(target, html)) patch(target, html);
}

// plotly.js shows a number on an axis of dates in the browser's own zone, and a text with no zone as it is written.
function inUtc({ data, layout }) {
  if (layout.xaxis?.type !== "date") return { data, layout };
  const texts = times => times.map(ms => new Date(ms).toISOString().replace("Z", ""));
  const range = layout.xaxis.range && { range: texts(layout.xaxis.range) };
  return {
    data: data.map(trace => ({ ...trace, x: texts(trace.x) })),
    layout: { ...layout, xaxis: { ...layout.xaxis, ...range } },
  };
}

async function draw(target, figure, uirevision, dragmode = false) {
  target.parentElement.hidden = !figure;
  if (figure && isNew(target, JSON.stringify(figure))) {
    const config = { displayModeBar: false, responsive: true, showTips: false, doubleClick: dragmode === "zoom" && "autosize" };
    const { data, layout } = inUtc(figure);
    await Plotly.react(target, data, { ...layout, uirevision, dragmode }, config);
  }
}

// A trace's `meta` is its markers' size relative to a dot. A dot takes about half the room between motes.
async function drawMap(ranges) {
  element("map-frame").hidden = element("layers").hidden = !mapFigure;
  if (!mapFigure) return;
  const figure = structuredClone(mapFigure);
  const motes = figure.data.reduce((sum, trace) => sum + trace.x.length, 0);
  const spacing = (zoom * Math.min(map.clientWidth, map.clientHeight)) / Math.sqrt(motes);
  for (const trace of figure.data.filter(one => one.meta)) {
    trace.marker.size = trace.meta * Math.min(Math.max(0.5 * spacing, 3), 12);
  }
  if (zoom > 1) {
    const [x, y] = ranges ?? [map.layout.xaxis.range, map.layout.yaxis.range];
    figure.layout.xaxis.range = [...x];
    figure.layout.yaxis.range = [...y];
  }
  if (ranges) moves++;
  const isFirst = !map.on;
  // Until it is zoomed, a finger on the map scrolls the page.
  await draw(map, figure, moves, zoom > 1 && "pan");
  if (isFirst) map.on("plotly_click", event => pickMote(event.points[0].customdata));
}

// A long record is drawn as means, so the server must know what times the reader has zoomed in to.
async function drawStation(figure, dragmode) {
  const chart = element("station-figure");
  const isFirst = !chart.on;
  await draw(chart, figure, ["station", "mote", "field"].map(key => chosen.get(key)).join() + !chosen.get("times"), dragmode);
  if (!isFirst || !figure) return;
  chart.on("plotly_relayout", changes => {
    if (!Object.keys(changes).some(key => /^xaxis\.(auto)?range/.test(key))) return;
    const { range, r2l, autorange } = chart._fullLayout.xaxis;
    remember("times", autorange ? "" : range.map(time => Math.round(r2l(time))).join());
    refresh();
  });
}

function zoomBy(factor) {
  const before = zoom;
  zoom = Math.min(Math.max(zoom * factor, 1), ZOOM_MAX);
  const narrowed = ({ range: [low, high] }) => [-1, 1].map(side => (low + high + (side * (high - low) * before) / zoom) / 2);
  return drawMap([map.layout.xaxis, map.layout.yaxis].map(narrowed));
}

// The ranges that bring a place into the middle of the map, if it is out of sight.
function rangesAround(place) {
  if (zoom === 1 || !place) return;
  const ranges = [map.layout.xaxis.range, map.layout.yaxis.range];
  if (ranges.every(([low, high], axis) => low < place[axis] && place[axis] < high)) return;
  return ranges.map(([low, high], axis) => [-1, 1].map(side => place[axis] + (side * (high - low)) / 2));
}

// Narrows or widens a chart's time by this factor, and puts this time, if one is given, in its middle.
function centre(chart, time, factor) {
  const { range, r2l, l2r } = chart._fullLayout.xaxis;
  const [low, high] = range.map(one => r2l(one));
  const middle = time === undefined ? (low + high) / 2 : r2l(time);
  if (factor === 1 && low <= middle && middle <= high) return;
  return Plotly.relayout(chart, { "xaxis.range": [-1, 1].map(side => l2r(middle + (side * (high - low)) / factor / 2)) });
}

function goTo(name) {
  element(name).focus({ preventScroll: true });
  element(name).scrollIntoView();
}

async function show(state) {
  const section = destination;
  destination = null;
  document.title = `${state.name} · Frostline watch`;
  // A name such as 7 becomes another mote's id once that is added, so an address keeps only ids.
  for (const [key, ids] of Object.entries(state.ids)) if (chosen.get(key) && chosen.get(key) !== ids) remember(key, ids);
  for (const [name, html] of Object.entries(state.panels)) fill(element(`${name}-panel`), html);
  const button = name => `<button type="button" data-layer="${name}" aria-pressed="${name === state.layer}">${name}</button>`;
  fill(element("layers"), state.layers.map(button).join(""));
  mapFigure = state.figures.map;
  await drawMap(state.mote === selected ? undefined : rangesAround(state.place));
  selected = state.mote;
  // What is folded away has no size to be drawn in.
  if (element("workings").open) await draw(element("rounds-figure"), state.figures.rounds, 1);
  await draw(element("hours-figure"), state.figures.hours, 1);
  const hasMouse = matchMedia("(pointer: fine)").matches;
  element("comparison").hidden = !state.compares_motes;
  element("office").hidden = !state.panels.office;
  element("site").hidden = !state.panels.site;
  await drawStation(state.figures.station, hasMouse ? "zoom" : Boolean(chosen.get("times")) && "pan");
  await draw(element("temperatures-figure"), state.figures.temperatures, `mote ${state.mote}`, hasMouse && "zoom");
  await draw(element("envelope-figure"), state.figures.envelope, `mote ${state.mote}`);
  await draw(element("comparison-figure"), state.figures.comparison, `${chosen}`, hasMouse && "zoom");
  await draw(element("means-figure"), state.figures.means, `${chosen}`);
  if (section) goTo(section);
}

function warn(trouble) {
  element("trouble").textContent = trouble;
  element("trouble").hidden = !trouble;
}

async function update() {
  clearTimeout(timer);
  const number = ++asked;
  const began = performance.now();
  let trouble = "";
  const waiting = setTimeout(() => number === asked && warn("This page may be out of date: the server has not answered yet."), OVERDUE_MS);
  try {
    const response = await fetch(`state?${chosen}&seen=${seen}`, { headers: AUTHORIZATION, signal: AbortSignal.timeout(PATIENCE_MS) });
    if (!response.ok) throw new Error(await response.text());
    const state = response.status === 204 ? null : await response.json();
    clearTimeout(waiting);
    while (release) await release;
    if (state && number === asked) {
      await show(state);
      if (number === asked) seen = state.version;
    }
  } catch (error) {
    trouble = `This page is out of date, and keeps trying: ${error.message}`;
  }
  clearTimeout(waiting);
  if (number !== asked) return; // a click has asked again since
  warn(trouble);
  timer = setTimeout(update, trouble ? PAUSE_MS : Math.max(PAUSE_MS, PAUSE_FACTOR * Math.min(performance.now() - began, OVERDUE_MS)));
}

function remember(key, value) {
  chosen.set(key, value);
  history.replaceState(history.state, "", `#${chosen}`);
}

// Each choice is a step for Back to undo.
function choose(choices) {
  const before = `${chosen}`;
  // A station brings its own mote, and another chart begins with all its times.
  if (choices.station) chosen.delete("mote");
  if ("station" in choices || "mote" in choices) chosen.delete("times");
  for (const [key, value] of Object.entries(choices)) chosen.set(key, value);
  if (`${chosen}` !== before) history.pushState("seen", "", `#${chosen}`);
  refresh();
}

// Without a station of its own choice, the page shows the mote's.
function pickMote(mote) {
  choose(chosen.get("station") ? { mote, station: "" } : { mote });
}

// An address that is new and names a mote opens on it. Back and Forward return to where the reader was.
function followTheAddress() {
  chosen = new URLSearchParams(location.hash.slice(1));
  destination = history.state ? null : chosen.get("compare") ? "comparison" : chosen.get("mote") ? "readings" : chosen.get("station") ? "site" : null;
  history.replaceState("seen", "");
  for (const form of document.forms) form.reset();
  refresh();
}

function refresh() {
  seen = "";
  update();
}

document.addEventListener("pointerdown", ({ button }) => {
  if (button || release) return;
  release = new Promise(resolve => {
    const pressed = new AbortController();
    const limit = setTimeout(() => end(), PRESS_MAX_MS);
    const end = () => {
      pressed.abort();
      clearTimeout(limit);
      setTimeout(() => resolve((release = null))); // after the click
    };
    for (const name of ["pointerup", "pointercancel", "contextmenu", "blur"]) addEventListener(name, end, { signal: pressed.signal });
  });
}, { capture: true });
document.addEventListener("click", ({ target }) => {
  const { zoom: factor, stretch, goto, ...choices } = target.closest("button")?.dataset ?? {};
  if (factor) zoomBy(Number(factor));
  if (stretch) centre(element("station-figure"), undefined, Number(stretch));
  if (goto) goTo(goto);
  if (choices.mote) destination = "readings";
  if (Object.keys(choices).length) choose(choices);
});
document.addEventListener("submit", event => {
  event.preventDefault();
  const { name, value } = event.target.querySelector("input");
  if (name === "mote") pickMote(value.trim());
  else choose({ [name]: value.trim() });
});
element("workings").addEventListener("toggle", refresh);
addEventListener("popstate", followTheAddress);

readByKeys(map, {
  move: ({ x, y }, point) => drawMap(rangesAround([x[point], y[point]])),
  zoom: zoomBy,
  pick: ({ customdata }, point) => pickMote(customdata[point]),
});
for (const chart of ["station", "temperatures", "comparison"].map(name => element(`${name}-figure`))) {
  readByKeys(chart, {
    move: ({ x }, point) => centre(chart, x[point], 1),
    zoom: (factor, { x }, point) => centre(chart, x[point], factor),
  });
}
for (const name of ["envelope", "means", "hours", "rounds"]) readByKeys(element(`${name}-figure`));
followTheAddress();
