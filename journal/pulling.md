# Pulling little, and still being sure

**Problem.** A whole answer is 111 KB, and `complete` takes 920 of them: 102 MB, an hour on the air, for 2.5 MB of readings. The aim was
2.5 times the readings' bytes. Full rank alone takes about 1.5, since a codeword is a quarter coefficients.

All figures are of the calm season's flight at hour 49.9, with 10% loss and seed 1, from `benchmarks/pulling.py`.

## Asking only for rank
At random, 41 motes hold it all and hardly a codeword is wasted. Along a lawnmower's path neighbours hold the same rows, the last rank is
at the 702nd mote, and asking everyone for every open batch is ruinous. Two cures were built, each taken up by a batch after its first miss.

| route | cure | MB received | times the readings | MB sent | seconds on the air | all motes' J | last rank at mote |
| --- | --- | --: | --: | --: | --: | --: | --: |
| lawnmower | none | 48.1 | 19.2 | 1.2 | 2,036 | 106 | 702 |
| lawnmower | checks: the mote tests its codeword against a vector from the drone | 5.7 | 2.30 | 19.1 | 1,049 | 54 | 702 |
| lawnmower | rests: pass over a few motes after a miss | 9.3 | 3.71 | 0.6 | 417 | 22 | 868 |
| lawnmower | **both** | 4.4 | **1.77** | 3.9 | 347 | 18 | 868 |
| random | none | 4.1 | 1.65 | 0.1 | 176 | 9 | 41 |
| random | **both** | 4.1 | **1.64** | 0.7 | 197 | 10 | 149 |

Checks alone meet the aim, and show how little the aim says: they move the bytes to the other direction. Rests are free because the flight
must go on to a quorum anyway. **Choice:** both, always. At random they cost 12% more air time and bring the readings in later, but the
drone cannot know how its route lies to the mesh's trees.

A rest is as long as leaves four tries for each missing rank. On an earlier run of the season 8 tries took 422 s, 4 took 361 and 2 took 327.
With 1, and no cap on a rest, it took 305 s but flew on past the quorum. It is no sharp optimum, and the first guess stayed.

## Hearing a quorum
A mote must show that it holds no batch unknown to the drone. Its catalogue is about 700 bytes, so 920 would be 40% of the second flight's
allowance. One digest would do, but a mote that missed one verdict has another catalogue. So there are eight, by slice of time, and none
is sent if all are what the drone expects. A flight that finds nothing new receives 27 bytes a mote.

Fewer than a quorum would prove that no sealed batch is unheard of, by the margin in docs/seal.md. That was not built: only a
sixth of the motes could be spared for certain, and it would give `complete` a second meaning.

## Losses
A codeword spans two or three frames, so dropping the broken ones would waste a share of what did arrive. The drone instead names the frames that it
has, and the mote works out the rest again. Bytes received are then the same at 35% loss as at 10%, and air time grows from 197 s to 298.

## Whom to fly over
A mote booted from a finished run's flash is `behind`, so no hour would be `complete`. Stand-ins serve the recorded answers through the
mote's own code instead. As a check, the same four flights were flown once over the simulator's real cores: 1.65 and 1.72 times at random, 1.77 and
1.82 by lawnmower, all complete and true to the ledger.

## What failed
- **Going back only once a quorum was heard.** At each flight of 30 torture seasons the drone flew over the real cores with 20% loss,
  beside the decoder on whole answers. In seed 25 it called six hours undecodable that the decoder rebuilt: too few motes were current, and
  rests had passed over the last rank. It now always goes back to motes that it rested past. After that, in 310 flights, no value was wrong, no
  complete hour lacked a sealed reading, and every flight with an empty archive gave the decoder's verdicts.
- **No cap on a rest.** It made no difference on the path, so it was removed. At random, one chance miss then kept a batch waiting
  until the 589th mote. The cap is back.
