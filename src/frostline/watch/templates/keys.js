// Reads a chart by the keyboard: a cursor goes from point to point, and a line under the chart says each.

const HELP = "← and → go from point to point, ↑ and ↓ from series to series. Home, End, Page Up and Page Down go further.";
const PAGES = 10; // in a series

// plotly.js takes its labels as HTML, in which the server has escaped users' text.
const plain = html => new DOMParser().parseFromString(html.replaceAll("<br>", ", "), "text/html").body.textContent;

function along(axis, value) {
  const title = axis.title?.text ?? "";
  if (axis.type === "date") return `${value.slice(0, 19).replace("T", " ")} ${title}`;
  return `${title}: ${value}`;
}

// A trace with `hovertext` says just that. The colours by depth and time are read for the depths that have no line.
function seriesOf({ data, layout }) {
  const series = data.map((trace, curveNumber) => {
    const texts = trace.hovertext?.flat();
    const isRead = texts || (!trace.z && trace.hoverinfo !== "skip");
    const numbers = isRead ? [...(texts ?? trace.x).keys()].filter(n => texts || (trace.x[n] ?? null) !== null && trace.y[n] !== null) : [];
    const say = n => plain(texts?.[n] ?? `${trace.name}<br>${along(layout.xaxis, trace.x[n])}<br>${along(layout.yaxis, trace.y[n])}`);
    return { trace, curveNumber, numbers, say };
  });
  const names = new Set(data.map(trace => parseFloat(trace.name)));
  data.forEach((trace, curveNumber) => {
    if (trace.type !== "heatmap" || trace.hovertext) return;
    trace.y.forEach((depth, level) => {
      const say = n => `${depth} m, ${along(layout.xaxis, trace.x[n])}, °C: ${trace.z[level][n]}`;
      if (!names.has(depth)) series.push({ trace, curveNumber, level, say, numbers: [...trace.x.keys()].filter(n => trace.z[level][n] !== null) });
    });
  });
  return series.filter(one => one.numbers.length);
}

// `on` may have `move` and `pick`, which are given a trace and a point's number, and `zoom`, given a factor too.
export function readByKeys(chart, on = {}) {
  const line = Object.assign(document.createElement("p"), { className: "readout", ariaLive: "polite" });
  chart.parentElement.append(line);
  Object.assign(chart, { tabIndex: 0, role: "application" });
  let [row, column] = [0, -1];
  let last; // the cursor's time and the count of points then. A zoom may put records in place of means

  chart.addEventListener("focus", () => {
    if (!chart.matches(":focus-visible")) return;
    line.textContent = [HELP, on.zoom && "+ and − zoom.", on.pick && "Enter picks a mote."].filter(Boolean).join(" ");
  });
  chart.addEventListener("blur", () => {
    line.textContent = "";
    if (chart.data) Plotly.Fx.unhover(chart);
  });
  chart.addEventListener("keydown", async event => {
    const all = chart.data ? seriesOf(chart) : [];
    if (!all.length || event.altKey || event.ctrlKey || event.metaKey) return; // Alt and ← is Back
    row = Math.min(row, all.length - 1);
    const count = all[row].numbers.length;
    const page = Math.ceil(count / PAGES);
    const columns = { ArrowLeft: -1, ArrowRight: 1, PageUp: -page, PageDown: page, Home: -count, End: count }[event.key];
    const rows = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    const factor = on.zoom && { "+": 2, "=": 2, "-": 0.5 }[event.key];
    const isPicked = on.pick && event.key === "Enter";
    if (!(columns || rows || factor || isPicked)) return;
    event.preventDefault();
    row = (row + (rows ?? 0) + all.length) % all.length;
    const { trace, curveNumber, numbers, say, level = 0 } = all[row];
    if (last && (last.row !== row || last.count !== numbers.length) && typeof last.x === "string") {
      column = numbers.findLastIndex(n => trace.x[n] <= last.x);
    }
    column = Math.min(Math.max(column + (columns ?? 0), 0), numbers.length - 1);
    const number = numbers[column];
    last = { row, x: rows && last ? last.x : trace.x[number], count: numbers.length };
    line.textContent = `${say(number)} (${column + 1} of ${numbers.length})`;
    if (isPicked) return on.pick(trace, number);
    if (factor) await on.zoom(factor, trace, number);
    await on.move?.(trace, number);
    const pointNumber = trace.z ? [level, number] : number;
    Plotly.Fx.hover(chart, [{ curveNumber, pointNumber }], `x${trace.yaxis ?? "y"}`);
  });
}
