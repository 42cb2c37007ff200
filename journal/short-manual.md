# A short manual

**The problem.** `docs/` had 89,000 words in 41 pages, with 155 terms and the figures of ten commits. Half of the README was known issues.
Each mended bug had added a sentence on its own case, and sentences had then been squeezed to keep the pages short. The page on the drone alone had 8,000 words.

## Options
| option | why it lost, or won |
| --- | --- |
| shorten each page where it stands | The pages followed the modules. Changing the key was told in four of them, and a reader needed all four |
| a short guide, with the old pages behind it as a reference | The bulk stays, and so does the work of keeping it true |
| **write it anew, with a page for each thing that a reader wants to do** | Chosen. A rare case stays only if the reader must act on it, and the program's own message does not say how |

Only the last was tried. [The list of promises](../checks/promises.md) was the guard against cutting too much: each entry was looked up in the new pages, and cites the section that makes it.
No reader from outside the project has tried the result.

## Where each page went
`git show 45d1ef86:docs/NAME.md` has any old page. Links from older pages of this journal now lead to the nearest section, which may say less than the one that they meant.

| old pages | what users need is in | the rest |
| --- | --- | --- |
| the README's "Try it", `glossary` | [tutorial](../docs/tutorial.md) | each module defines its own terms |
| the README's limits and known issues | [known issues](../docs/known-issues.md) | each bug's page here |
| `planning`, `gis`, `settings` | [planning](../docs/planning.md) | the messages that refuse a file or a setting |
| `deploy` | [deploy](../docs/deploy.md) | [the emulated runs](devices.md#the-emulated-runs) |
| `loggers`, `sites` | [loggers](../docs/loggers.md) | payloads in [formats](../docs/formats.md#payloads) |
| `drone`, `upkeep` | [drone](../docs/drone.md); verdicts in [data](../docs/data.md#is-anything-missing) | reasons in [design](../docs/design.md) and the docstrings of `drone/`; [ninety days](upkeep.md#ninety-days) |
| `analysis`, `exports`, `watch` | [data](../docs/data.md) | |
| `scenarios`, `live`, `processes`, `hosts`, `report`, `sweeps`, `pcap` | [simulate](../docs/simulate.md) | the docstrings of `testbed/` |
| `checking` | [simulate](../docs/simulate.md#the-check) | [checks/checker.md](../checks/checker.md) |
| `radio` | [simulate](../docs/simulate.md#the-three-radios) | [benchmarks/radio.md](../benchmarks/radio.md) |
| `promises`, `threats` | [promises](../docs/promises.md) | |
| `design`, `store`, `time`, `link-layer`, `stability` | [design](../docs/design.md) | the docstrings of `mote/`; [the round of 0.3.0](tree-round.md); git |
| `seal`, `freshness` | [seal](../docs/seal.md) | [that round's count](tree-round.md#b-is-honest) |
| `formats`, `record` | [formats](../docs/formats.md) | `src/frostline/formats/README.md` |
| `coprocessor`, `small-board` | [porting](../docs/porting.md) | [drivers](coprocessor.md#what-the-firmware-needs-of-a-driver); [rules for the code](../CONTRIBUTING.md#code-that-a-mote-runs) |
| `results`, `weathers`, `peers`, `scale`, `cliffs` | [results](../docs/results.md) | the benchmarks now write their whole tables into [peers](peers.md#the-results), [scale](scale.md#what-a-mote-pays) and [cliffs](cliffs.md) |
| `model` | | [model/README.md](../model/README.md) |
| `testbed` | | [CONTRIBUTING.md](../CONTRIBUTING.md#the-testbed) |
