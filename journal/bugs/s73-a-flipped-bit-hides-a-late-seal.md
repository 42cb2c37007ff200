# S73: a held reading with a flipped bit stayed pending after its seal

## How it showed
`frostline torture --changes --seeds 38004` and `--aimed --backlog --seeds 31005` broke promise 1. A source told its sensor that readings had sealed, which was true, and later told the drone that they were pending. In both, bits of its flash had flipped while those readings were held.

## The cause
A list seals pages, and the source then marks the readings whose numbers its receipts give. It passed over any entry in which it had put a bit right, since worse damage can look like one flipped bit, and give an entry another reading's number.
Such an entry stayed pending until it had been sent and sealed again. In the second seed 75 still were, eight hours later. No reading was lost, and none was falsely called sealed.

## The mend
Such an entry is now marked if the reading's own MAC holds, which covers its number. Runs with no damage are unchanged. The tests are in `tests/store/test_held.py`.
