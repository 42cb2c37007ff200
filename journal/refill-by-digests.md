# Refilling by digests, into a stream of its own

## The problems
- **Air.** After each boot a mote had three peers list their pages, nine names to a frame. With three pages an hour, two days are 16 exchanges a peer, for a mote that has mostly lost nothing. Each made both ends read 100 hours of flash.
- **Room.** Copies lay among a mote's own pages, so they could take only the room that thick shares had left, and then kept it for a window. Six histories could not refill a full window (S4).
  It was worse over a month. A copy earned nothing, so a mote that missed one page in eight would have ended with nothing to spare, and would then never have sent its backlog.
- **The processor.** The hourly scrub parsed every record of 50 hours.

## Finding what is lacking
| option | why it lost, or won |
| --- | --- |
| list only the pages after the newest one held | A rollback loses only those. But a refill that a reboot cuts short needs a mark on flash, and damage needs another rule |
| a digest for each hour | A mote that has a page which its peer lacks would be sent that whole hour, at every refill |
| a Bloom filter of all | 150 names in one frame hide a tenth of what is lacking |
| **marks of the newest 40, and a digest of the rest** | Nothing is remembered. The answer is the shares themselves, so one kind of frame goes. Two bytes hide one page in 1,600 from one peer, and each request has other marks |

Only the last was built. A mote that lacks nothing of 144 pages now asks each of three peers once, where the old lists took 16 frames each (`tests/mote/test_refill_frames.py`).
News of a neighbour's gain now makes a mote ask that neighbour alone. A mote that has never rebooted tells nobody of a gain of one page. Neither was measured by itself.

## Room
| option | why it lost, or won |
| --- | --- |
| copies have the age of their page | Only a peer's clock or the outage by the mote's own can give that. Own shares lie in the same segments, so a wrong clock would erase votes |
| keep 48 hours more to spare | It refuses surveys that 0.3.0 took |
| **a fifth stream, which makes way for anything** | No seal counts on a copy, so it is always safe to erase one. It costs a mote that has any copy a part of one segment, and the drone one request |

A full flash then no longer proves that its oldest page has left the window. So a page makes way for a copy only if the pages since have earned a whole window's room, and otherwise all copies go before any page.

**A wrong guess:** that copies need not count as excess at all. A wiped mote would then think that the flash of all had room to spare, and as an owner would spend it. So they count until the peer's last answer tells its own figure.
To take that figure outright would pass an old excess from mote to mote for ever, so no more is added than was copied.

Five of the six histories now refill in time. The sixth is a sleeping radio that loses 30%, with 1,300 batches to copy.
The round of pages then stored a few per cent more, and two fell short again, by one hour of 41. A mote that was down for 59 hours cannot tell that from a jump of its clock, so it keeps its own 45 hours, and its flash holds 85.

## The scrub
It keeps a CRC-32 of the bytes that it has seen, and parses only the records since. A sum of the bytes could follow each write without a read, but two flipped bits would cancel once in 16 times.

## A visit that dated nothing
A visit wrote no record if the last record was a visit too. In aimed torture seed 303, damage had taken that one, so the loss was dated by the next flight, and 34 motes stayed `behind` for 2.5 hours too long. The record is now read back first.
