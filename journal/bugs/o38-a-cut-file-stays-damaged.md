# O38: a file that was cut short stays damaged after a flight

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

The office's file lost its second half, and was repaired. A flight then brought every reading. Exports had them all, but still said `DAMAGED`, and `archive check` still counted them as lost.

## The cause
A lost row has no name if its entry in the index is lost too. Neither `unflown_rows` in `drone/archive/with_office.py` nor the check in `office/backups.py` can match a flight's reading to such a row.

## Why it is open
Such a row has neither a mote nor a time. Only accounts that are whole for every mote, from the start of the survey, could prove that the flights have its reading, and few surveys have those. Any weaker rule could call a file whole that is not. The warning errs on the safe side, and a sound backup of the same file ends it.

## The test
`tests/known/test_cut_office_file.py` is expected to fail.
