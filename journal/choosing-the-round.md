# Choosing the round

**The problem.** At 3,000 motes on the board, release 0.3.0 was late in 3 of 12 weathers on rough ground, and in 7 on harsh. Its round, `guided`, is all or nothing, and can spare 13 votes.
[The round of pages](page-round.md) was written to replace it. But nobody had tried small changes to the old round, or played the two on a basin that neither was tuned on.

**The method.** `python -m benchmarks.weathers play --seeds 101 --hours 8`, on the board, with and without `--small`. Release 0.3.0 played the same scenarios with its own program.
A cell gives the share of *all* readings offered until 90 minutes before the end that sealed in 90 minutes, in %. After it comes the radio energy of the busiest 1%, in mJ an hour, start-up included.
**Bold** means that the checker found promise 7 broken.

Each cell is one run. [One run's energy varies by 7%](what-each-rule-is-worth.md#noise), and a verdict can turn on the motes' random numbers. The columns were played one after another, on code that was changing.
So `guided` has the link layer of 45d1ef86, and *tuned* and `pages` have later ones.

## Small changes to the old round
Each by itself, on the small harsh basin. Thin shares were already on the air: their gain is part of that from 0.3.0 to `guided` in the next table.

| | `guided` | more missing votes | a round every 20 minutes | 13 rules off |
| --- | --: | --: | --: | --: |
| fair | 100 / 246 | 100 / 203 | 100 / 233 | 100 / 179 |
| its minutes for 99% | 62 | 53 | 21 | 74 |
| its mean mote, mJ | 109 | 98 | 126 | 93 |
| deaths | 99.2 / 287 | 99.2 / 252 | 99.6 / 291 | 99.0 / 240 |
| reboots | 78.5 / 368 | 69.2 / 404 | 78.3 / 365 | 74.2 / 285 |
| fading | 99.9 / 288 | 99.9 / 306 | 100 / 320 | 99.4 / 256 |
| squall | 100 / 248 | 100 / 283 | 100 / 257 | 100 / 202 |
| flicker | **73.1** / 422 | **62.0** / 404 | **78.5** / 434 | **68.2** / 381 |

- **More missing votes.** In `Root._motes_per_row`, `extra` is 15% of a quorum in calm too, which makes 151 at full size. It gained nothing in time. The root already takes more room after one failed round, and a lost branch takes more votes than any room.
  The small basin is a weak test of this, since its rounds could spare 24 votes of 300 anyway.
- **A round every 20 minutes,** by a cap on `Pacing._period_sealed_s`. Seals come three times as soon, and the mean mote pays 16% more. Reboots and flicker hardly move, since there the rounds fail.
- **13 rules off:** the twelve of elections and `fading-period`, which [were found harmful](what-each-rule-is-worth.md). The busiest spend 17% less, but fewer readings are in time in four weathers of six.

*Tuned*, below, has the last two together. The guess was that one would pay for the other. Over all 24 weathers it was no better than `guided`, though it was picked on the same basin. So none of the three went into the product.

## The small basin
`pages` is that of 0908df18. No run breached promises 1 to 6.

| | 0.3.0 | `guided` | tuned | `pages` |
| --- | --: | --: | --: | --: |
| fair, rough | 100 / 173 | 100 / 163 | 100 / 206 | 100 / 196 |
| fair, harsh | 100 / 209 | 100 / 246 | 100 / 211 | 100 / 191 |
| blackout, rough | 92.5 / 188 | 92.5 / 178 | 92.5 / 205 | 92.5 / 208 |
| blackout, harsh | 92.5 / 219 | 92.5 / 226 | 92.5 / 210 | 92.5 / 224 |
| deaths, rough | 99.5 / 228 | 99.5 / 212 | 99.6 / 243 | 99.5 / 217 |
| deaths, harsh | **97.3** / 285 | 99.2 / 287 | 99.4 / 260 | 99.3 / 222 |
| reboots, rough | 82.6 / 282 | 94.5 / 231 | 77.9 / 274 | 99.6 / 257 |
| reboots, harsh | 76.4 / 316 | 78.4 / 368 | 79.7 / 319 | 99.2 / 263 |
| burst, rough | **86.5** / 245 | 95.6 / 210 | 94.2 / 234 | **94.9** / 252 |
| burst, harsh | **84.1** / 309 | 86.5 / 270 | 95.6 / 269 | **91.3** / 268 |
| fading, rough | 100 / 258 | 99.9 / 239 | 100 / 274 | 100 / 241 |
| fading, harsh | 100 / 293 | 99.9 / 288 | 100 / 296 | 100 / 267 |
| snow, rough | 100 / 236 | 100 / 245 | 100 / 237 | 100 / 232 |
| snow, harsh | 99.8 / 299 | 99.7 / 315 | 99.6 / 303 | 99.7 / 244 |
| squall, rough | 100 / 224 | 100 / 174 | 100 / 230 | 100 / 190 |
| squall, harsh | 100 / 205 | 99.9 / 248 | 100 / 236 | 100 / 213 |
| landslide, rough | 92.2 / 365 | 84.8 / 346 | 97.9 / 251 | 97.8 / 271 |
| landslide, harsh | 92.7 / 347 | 96.4 / 383 | 97.3 / 296 | 97.3 / 270 |
| crew, rough | 79.7 / 454 | 80.2 / 375 | 82.1 / 435 | 82.7 / 331 |
| crew, harsh | 70.9 / 601 | 79.9 / 504 | 79.1 / 474 | 82.7 / 339 |
| fog, rough | 67.6 / 370 | 70.6 / 362 | 63 / 340 | 72.6 / 327 |
| fog, harsh | 66.5 / 390 | 65.3 / 387 | **67.3** / 374 | 70.9 / 312 |
| flicker, rough | **86.3** / 379 | **95.6** / 352 | **82.2** / 386 | **98.7** / 333 |
| flicker, harsh | **76.4** / 389 | **73** / 422 | **72.9** / 405 | **97** / 342 |
| weathers that keep promise 7: rough, harsh | 10, 9 | 11, 11 | 11, 10 | 10, 10 |
| mean of the 24 | 89.3 / 303 | 91.0 / 293 | 90.6 / 290 | 94.5 / 259 |
| the mean mote, mJ | 173 | 163 | 175 | 133 |
| yield, % | 97.1 | 97.0 | 97.1 | 97.1 |

In the rough landslide, all three had a yield half a point below 0.3.0's. The next rows are of `pages` at 7fcde1f5, a little later.

| | `guided` | `pages` |
| --- | --: | --: |
| flicker, rough | as above | 100 / 288 |
| flicker, harsh | as above | **91.9** / 328 |
| burst, rough | as above | **97.0** / 238 |
| burst, harsh | as above | **87.0** / 273 |
| the owner killed each hour | 98.9 / 225 | **91.8** / 252 |
| the busiest relay killed each hour | 99.5 / 208 | **93.8** / 239 |
| every link loses half, 6 hours | **94.7** / 413 | **55.2** / 372 |
| a neck, 6 hours | not played | 100 / 251 |
| ten motes give a third, 6 hours | not played | 100 / 228 |

## 3,000 motes
No flight was decoded here. The cells of 0.3.0 are the first 8 hours of longer runs, so they lack the closing flight's energy, and the checker has not judged them.
In the last two rows `pages` is that of 7fcde1f5. An empty cell was not played.

| | 0.3.0 | `guided` | tuned | `pages` |
| --- | --: | --: | --: | --: |
| fair, rough | 100 / 155 | | 100 / 207 | 100 / 188 |
| its minutes for 99% | 57 | | 23 | 32 |
| its most frames in an hour | 1,368 | | 946 | 1,146 |
| its mean mote, mJ | 86 | | 132 | 87 |
| squall, harsh | 96.9 / 322 | 100 / 312 | | 100 / 231 |
| landslide, harsh | 51.1 / 360 | | | 61.8 / 297 |
| fog, harsh | 50.2 / 375 | | | 63.0 / 310 |
| reboots, harsh | 55.7 / 344 | **65.5** / 344 | 78.3 / 349 | 75.1 / 317 |
| flicker, harsh | 51.7 / 383 | **44.5** / 388 | **57.4** / 434 | **62.5** / 315 |

None carried k = 3,200 on rough ground, with sensors that read at once. Of the first three hours' readings, 57% were in time under 0.3.0 with its stripes, 57% under the tuned round, and 61% under `pages`.
At k = 1,600 on harsh ground, `pages` had 85% of the first four hours' in time.

## Where pages were worse, and why
- **A burst.** Readings of the minutes just after it miss their first page, join its backlog, and seal last.
- **A dead owner.** Its turn was not tried again until the next period, 27 minutes on. Two in a row made readings late.
- **Links that lose half.** Relays priced most pages down to two or three batches, though none sent more than 1,029 frames in an hour.
- **Fair weather at full size.** The busiest 1% spent a fifth more than under 0.3.0.

## The choice
The round of pages is now the only one, and has the name `guided`. No torture showed it to break promises 1 to 6. At full size it was ahead in every bad weather, on less energy, and it is half the lines.
The old round gained nothing from any small change, so it could reach none of the targets. The new one had reached few when it was chosen, and was behind in the four cases above, each of which had a traced cause. To keep both would have kept the mote too large for a board.
