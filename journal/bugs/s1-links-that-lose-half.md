# S1: seals were late where links lose half of their frames

## How it showed
The project's own tests found it. With every link losing half, 1,200 motes at 800 readings an hour sealed many readings late. On a busy site of twelve, three outlying motes with poor links made over a quarter of the others' readings late.

## The cause
On a radio that is always on, each long message took about six repairs, and each repair six frames to ask for. Relays spent more on asking than on the readings, and so could afford only small pages.

## The fix, and its cost
A burst on a lossy link is followed by [parities](../lossy-links.md#parities). Both cases now seal in time, the small one on three seeds and the large one on the one that was played. A sender works out about one sum for each fragment, and only on such links. A mote of 0.6.0 ignores them.

## What is still open
300 motes on the cc2420, which sleeps and has no parities, are still late where every link loses half.

## The tests
They are in `tests/mote/pages/test_parity.py`, `tests/mote/test_poor_links.py` and `tests/mote/test_accepted_rates.py`. The open part's is in `tests/known/test_sealing.py`.
