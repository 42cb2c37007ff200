# A live page

**The problem.** Between `status`, which is a few lines, and the report, which is a file made afterwards, a survey team had nothing to keep open. They want to
see whether the mesh seals, when to fly, which motes to carry up, and the temperatures. [docs/data.md](../docs/data.md#on-a-web-page) is the result.

## Where the figures come from
| option | |
| --- | --- |
| ask the live mesh's daemon | A flight holds the daemon's commands until it lands, so the page would freeze just then. It would not serve a simulated run, a stopped mesh or an archive. |
| make the report again and again | It runs the auditor, which is not made to be run every second. |
| **follow the logs and the archive on disk** | Chosen. One path serves every source, and it cannot hold a mesh up. The report's `History`, `why_pending`, `Energy` and map states are used as they are. |

The first two were judged and not built. Only the reading of the logs is incremental. The view is made again from the whole record at each change, so that there is no second
version of the report's logic. Its cost therefore grows with a run's length, and the page waits three times as long as its last update took.

The page polls, and gets an empty reply if nothing has changed. A stream would need a thread for each reader and its own way to reconnect.

## The library
It must be a Python package with its JavaScript inside, work offline, and draw lines, a heat map, a contour and a map that can be zoomed. plotly.js does all of that in one file
of 4.7 MB. A tiled map would have no tiles offline. The package takes 65 MB, so it is an extra, and `make demo` does not install it.

Drawing 3,000 motes took 160 ms as SVG and 235 ms with WebGL (in software); with the processor slowed four times, 851 and 811 ms. SVG was chosen, since it needs no graphics driver.

## What it costs
Measured once, in headless Chromium, on a machine whose 32 cores had a load of 35. The phone is 360 px wide, with the processor slowed four times.

| | a run: 3,000 motes, 7 hours, a landslide | a made-up archive: 100 motes, a year, 854,400 profiles |
| --- | --: | --: |
| start | 1.7 s | 4.8 s |
| the page's state, after a change on disk | 0.4 to 0.5 s | 3.3 to 4.5 s |
| the page's state, for another layer or mote | 0.05 s, 168 kB | 0.3 s, 3.4 MB |
| `/metrics` | 0.03 to 0.13 s, 250 kB | 0.03 s, 103 kB |
| the server's memory | 144 MB | 137 MB |
| loading the page: desktop, phone | 1.6 s, 8.4 s | 2.6 s, 8.3 s |
| zooming the map: desktop, phone | 0.1 to 0.2 s, 0.7 to 1.6 s | |
| changing its layer: desktop, phone | 0.2 to 0.3 s, 1.2 to 1.6 s | |

A live mesh of 3,000 motes was not watched, nor a run of that size that was longer than 7 hours.

## What went wrong
- **plotly.js's legend moved the map.** On a phone it gains a row when a landslide adds a state, and the library then resizes the plot. The browser test found a zoomed map 6% wider after a change of layer.
  On the chart of nine depths the legend covered the lines. Both legends are now the page's own.
- **Rounds were first drawn as one line.** After a landslide, motes that are cut off hold rounds of 2 to 43 between the main part's of 1,709, and the line was a comb. They are now points, coloured by outcome.
- **The first live test could not pass.** It took 12 of 48 motes, and waited for a seal that needs more than 40 holders. The page had said so: "Too few motes are left". The test now takes 16 of 64,
  and that cause is now told at the top of the page.
- **One late flight makes every earlier hour `unconfirmed`,** which is [right](archive-verdicts.md), but looked like the loss of half a year. The page now adds up to which flight those hours lack nothing.
- **Sharing the report's style shifted the charts' grid lines** by half a chart, since both use the class `x`. No test saw it; a screenshot did.
