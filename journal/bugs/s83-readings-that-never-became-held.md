# S83: a source refused every reading after a neighbour had been down

## How it showed
An independent test of the mote's store left four of eight motes alive, with a quorum of three, so that nothing sealed. One neighbour was down for three hours. Long after it was back, the source still refused every reading.

## The cause
Readings were sent again when the motes present first reached a quorum, counting the source. To hold a page takes one more, or one more than the survey's holders. A page that was stored by a number in between was neither held nor ever sent again, and its readings filled the source's room.

## The fix
Both rules now ask one function, `voters_to_hold`. Readings go again when the motes present first reach that number. A page that was closed with too few counts as stored by too few, even if a latecomer voted for it.

## The cost
Such readings are stored once more, which takes flash on every mote present.

## The tests
`test_readings_become_held_once_a_neighbour_that_was_down_is_back` is in `tests/mote/pages/test_bystanders.py`, and a quick one is in `tests/mote/test_aged_store.py`.
