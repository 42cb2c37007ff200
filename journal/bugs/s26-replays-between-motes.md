# S26: replays between motes stop seals

**Who found it.** A reading of the manual against the contract. The manual allowed it, and promise 7 has no such exception. It is mended in part.

## Echoes that fed on themselves
**How it showed.** On the ideal radio, 100 simulated motes had every frame repeated five times, within 36 seconds to 4 hours. 58% of their readings sealed in 90 minutes. One echo did no harm, and nor did five on the `board` radio, which is mostly asleep.

**The cause.** A mote answered each wave of an earlier turn with its own. That answer was replayed in a later turn, and drew more. Replaying only one kind of frame at a time showed it: waves alone took the busiest of 64 motes from 195 frames an hour to 1,387.

**The fix.** A mote gives eight such answers in a wave. The same run then sealed all in time, and the busiest of the 64 sent 649 frames, where it had sent 1,436. A neighbour that is really behind and gets no answer is called by the next flood.

**The test.** `tests/mote/pages/test_echoes.py`.

**What it costs.** One counter. The ninth neighbour to call with an old wave may miss that turn. How often that happens with no replays was not measured.

## What is left
Seven motes that always listen lost a tenth of their frames, and were offered 54 readings. A tape of 48 hours was replayed to them, before that fix. So many sealed in 90 minutes:

| replayed | as it was | with a meter |
| --- | --- | --- |
| any frame, one a second | 54 | 54 |
| any frame, five a second | 3 | 0 |
| one report, every 2 s | 36 | 54 |
| heads of long messages, three a second | 1 | 7 |
| after a restart of all, a wave of a higher turn every 25 minutes | 35 | |

A mote acknowledges each authentic message, so replays spend its budget. The *meter* was an attempt at a mend: 120 answers an hour for messages that were among the last 16, or named no wave of the mote's. It was not kept.
The head of a long message says nothing of its age until its fragments have been asked for, and nor does a request for a list of links. A mote that has restarted knows no turn.

A counter under every frame's MAC seemed the only real mend, and the longest frames have no room for one. That was a wrong guess: the counter need not be sent, as the next sections show.
No mend keeps that attacker from stopping seals, though. Each of these motes sent under 40 frames an hour, which are cheaper to jam than the replays are to send.

## Which replays make a mote spend
Seven motes that always listen, with no loss, heard five replays a second for 2.5 hours, from a tape of their first two hours. Each was offered one reading after the first hour of replays.
Each cell gives the readings of 7 that sealed in 90 minutes, and the busiest mote's frames in the last hour. The last column is explained below.

| replayed | as it is | what the motes mostly send | salts on demand |
| --- | --- | --- | --- |
| nothing | 7, 29 | | 7, 29 |
| waves | 0, 1,480 | `Missing` | 7, 100 |
| reports | 0, 1,480 | `Missing` | 7, 80 |
| offers | 0, 1,480 | `Missing`, and reports of an unknown nonce | 7, 72 |
| outcomes | 0, 1,426 | `Missing` | 7, 47 |
| lists of links | 0, 1,440 | lists of links | 7, 101 |
| fragments | 7, 35 | | 7, 35 |
| `Missing` | 7, 33 | | 7, 33 |
| Hellos | 7, 273 | Hellos, whose own pace bounds them | 7, 273 |
| every kind but Hellos | 0, 1,427 | `Missing` | 7, 107 |
| every kind | 0, 1,433 | `Missing` | 7, 259 |
| the 20 newest frames, but no Hellos | 7, 1,397 | `Missing` | 7, 73 |

So the cost is the hop's acknowledgement, `Missing`, which goes before the round has seen the message. Searches and refills were not on the tape.

The second attack spends nothing. After a restart of all motes, one recorded wave of a higher turn every 25 minutes let none of 21 readings seal in time, where all 21 did without it.
Each such wave puts the next turn off by a whole period. It lasts as long as the tape has higher turns.

## The options
**An allowance for messages that are not proven fresh** is the meter above. It fails because the neighbours' real messages cannot be proven fresh either, so they wait in the same allowance as the replays.
An allowance works for the drone's calls because a challenge follows them. So the answer that the allowance pays for must be a challenge.

**Salts** do that, below the round. A receiver gives each neighbour a number, the *salt*, which that neighbour puts under the MAC of its messages and does not send. So no frame grows.
- A message with no salt or an old one is dropped, and draws only a *challenge*, which names the salt. Challenges to one neighbour back off to one in five minutes.
- A challenge goes to the real neighbour, whoever caused it. So replays cannot starve that neighbour of challenges.
- A salt is replaced after 16 different messages or 4 repeats, which bounds what a recording of the newest frames can draw.
- Salts rise, so a recorded challenge changes nothing. Every third try of a message has no salt, in case the receiver has rebooted.

Two versions were built. *On demand*, a mote asks for salts only once it has had 240 messages more than one in ten seconds. *Always*, it asks from its boot.

| | as it is | on demand | always |
| --- | --- | --- | --- |
| five replays a second: sealed of 7 | 0 | 7 | 7 |
| a wave every 25 minutes after a restart: in time of 21 | 0 | 0 | 21 |
| frames of 300 motes in 4 hours with no replays: k = 80, 10% loss | 83,965 | the same | 95,496 (+14%) |
| k = 800, a quorum of 200, 10% loss | 106,638 | the same | 117,197 (+10%) |
| k = 800, a quorum of 200, 35% loss | 182,580 | the same | 253,778 (+39%) |

Each is one seed. In the last three rows every reading sealed in time with every version. On demand, no mote asked for a salt there, and `ledger.csv` and `radio.csv` kept their bytes.
They did so too in two hours on the sleeping radio, where the patch asks for no salts at all. By their caps the tables take about 2 KB.

## Why neither is in the mote yet
- Salts on demand mend only the first attack. A few replays an hour look like a quiet mesh, so no meter can notice the second.
- Salts on demand changed the digests of one of three torture seeds, `discs 3`, which has necks and grey links. It still kept every promise. That seed has echoes too, and whether they or a busy relay made a mote ask for salts was not traced.
- Salts always mend both, but cost too many frames on poor links. The likely causes, which were not measured apart, are the tries with no salt and the lost answers that count as repeats.
- Neither covers the sleeping radio. There the radio acknowledges a short message before the mote opens it, so the sender would take a refused message for a delivered one. What these two attacks do on that radio was not measured.
- The patch compiles for MicroPython, but has not run there. It has not met the long tests, a reboot of one mote under attack, or a change of key. A salt comes from the mote's clock, which a wipe can set back. Its tables forget no neighbour, and [a relay's tables](k31-what-the-sum-leaves-out.md) are over their limit already.

## The design to build
1. Keep salts on demand for all messages, since they cost a quiet mesh nothing.
2. Follow a wave of a new turn only under a salt, or from a caller that has answered a nonce, unless the mote's own timetable expects that turn now. This should cost about one exchange for each mote and restart. It belongs with the rework of the round.
3. On the sleeping radio, try sending the salt in the three bytes of the acknowledgement (`ack_note`), which the round now uses. The sender then learns of a refusal with no further frame.
4. Draw salts at random, and bind each challenge to a nonce of the sender's, so that no clock is needed. Keep them in the table of neighbours.

The patch and the scripts of these tables are in [`rivals/frozen/salts`](../../rivals/README.md#salts-against-replays).

`tests/known/test_replays_between_motes.py` shows both attacks, and both of its tests pass with salts always. Safety is not touched: `tests/mote/pages/test_page_replays.py` judges the flashes under replays.
