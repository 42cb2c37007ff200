# Two decoders

**The problem.** A review of the structure counted two front ends to the decoder. `drone/decode.py` takes answer files, and `drone/incremental.py` takes rows as a flight fetches them.
It proposed to keep one, if `frostline decode` became no slower.

| option | result |
| --- | --- |
| decode files through the flight's `PartialBatch` | 1.5 to 1.6 times the CPU time, before any verdict is worked out or any archive written |
| fly with the files' decoder | not tried. It needs every row at once, while a flight needs each batch's rank and a null vector after every row |
| keep both, and share what is alike | chosen |

The timing is of 600 answer files with 1,588 readings, on a busy machine. The two ways alternated 21 times in one process, and that was done six times. The medians were 60 to 87 ms for `decode`, and 97 to 140 ms
for the flight's way. `decode` gives all of a batch's rows to the native kernel in one call, and the flight's way calls it for each row.

**Their rules differ too.** With every row in hand, `decode` accepts the content that most holders agree with. A flight fetches no surplus, so it accepts a content that three motes agree with.
One front end would either weaken the first rule, or make the drone fetch rows that add no rank.

**What they share** is the elimination, the search among polluted rows, and now one test of a content's digest, which had been written four times.
