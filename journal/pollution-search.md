# Finding polluted codewords

**Problem.** A captured mote can tag anything. One wrong row among the first that reach full rank spoils a whole
batch; the digest says that it is spoilt, but not by which row.

## Stopping at the first content that verifies is not safe
The digest is under the mesh key, which a captured mote has. It can give a full set of rows for another content
under a true batch's name, with readings left out. A decoder that stopped there would call the hour complete.
So every row is held against the content found, and the batch is what most motes hold. This also names a liar
wherever its file comes. It means keeping all rows in memory and checking each: 163 MB and about 1.5 s for 920
answers (see decode-speed.md).

## The search
Each step runs only if those before it failed, and the digest judges every guess.

1. Motes already caught in another batch go last. Failed batches are tried again at the end, when more are known.
2. Keep only rows that take part in a linear dependency of whole rows. An error unlike the others cannot be
   cancelled, so this sheds all such errors in one elimination (the idea of Metzner and Kapturowski's decoder).
3. Leave out each mote of the first guess in turn. This is certain against a lone liar.
4. Random orders of motes, until 200 rows a mote or 30,000 in all have been drawn.

`python -m benchmarks.pollution`: one batch of width 28, the liars' files first, 20 seeds. *Related*
errors are multiples of one vector, as when one bad frame is re-mixed downstream. No decode of a batch took more
than 73 ms on average.

| liars | unrelated, step 2 in the files' order | unrelated, step 2 shuffled (kept) | related |
| --- | --- | --- | --- |
| 6 of 64 | 20 | 20 | 20 |
| 10 of 64 | 20 | 20 | 19 |
| 16 of 64 | 20 | 20 | 0 |
| 30 of 64 | 20 | 20 | 0 |
| 138 of 920 | 20 | 20 | 20 |
| 184 of 920 | 18 | 20 | 19 |
| 276 of 920 | 2 | 20 | 2 |
| 450 of 920 | 0 | 20 | 0 |
| 600 of 920 | 0 | 20 | 0 |

**What failed.** Step 2 can hold only as many independent errors as a symbol has bytes. In the files' order, a
run of liars filled it before it saw a clean row.

## Limits
- Related errors in more than about a sixth of the rows defeat the search: finding the clean rows is then
  decoding a random linear code. A captured mote that pollutes frames near a collector can cause this. The batch
  is then lost but for what its sources still hold, and is never wrong.
- With a quorum, such a batch marks its hours `undecodable` only if two current motes call it sealed, so that a
  lone liar's invention spoils nothing. Two liars together can spoil a verdict. And a polluted batch whose seal
  fewer than two of those motes have yet heard of goes unreported.
- If the polluted motes are the majority, the readings found are returned, but nobody is named and the batch
  counts as failed, because what most motes hold might be the true one.
- A mote that stored a neighbour's pollution looks like a liar, hence *suspects*.

## Fuzzing
`tests/fuzz/answers.py`, 250,000 cases for each of seeds 1 to 4: a million hostile files, each decoded among an honest
quorum, and a million hostile requests. 61% of the files got past the parser. There was no crash, hang, changed
reading or changed verdict, and no honest mote was named.
