# T79: a stale copy of the site file became the newest version

## How it showed
Independent tests of the operator's tools, of the clients and of everyday use each found it in 0.6.0. A flight from a laptop with an untouched, older `site.toml` stored that text as the newest version. A correction from the laptop was merged into the office's archive and left out of its exports. An edit that had been undone came back when the file was lost.

## The cause
A file counted as an edit whenever it differed from the last version to arrive, and two computers' clocks ordered the versions. Flights and other commands compared the file with different lists. Nothing compared a file that existed with the archive.

## The fix
A file is an edit only if it differs from its own folder's last copy, and flights write that copy too. Each version names the one that it was edited from (`sites/ancestry.py`). Exports, pages and the office use the version that all others lead to, and say so if that is not the folder's file. If there are several, they say `CONFLICT` until `site --restore --number` chooses. A spoilt copy is named.

The parents stand in a comment at the head of the kept text, so the archive's table is unchanged, and a copy is still a site file.

## Options that lost
- Without parents, two edits that were made apart still need a clock to choose between them, and one is lost.
- Letting `site --keep` settle a conflict would let a nightly backup settle it unseen.

## What it costs
A folder without `site-versions` cannot say what its file was edited from, so an unknown text there is a conflict. So is an edit made before any command has read a file that only a flight of 0.6.0 had stored. An old text that is pasted over the file by hand is the same as an edit that is undone, unless it keeps its old time of modification.

## The test
`tests/sites/test_edits.py`, from `test_two_computers_follow_the_last_edit_or_name_a_conflict` on.

## What stays open
T119: a board's copy that is put in the place of the survey's file counts as an edit of it, and so undoes whatever the board never had. A site file does not say what it was edited from, and removing a correction is a lawful edit. The manual says to repeat the board's edit instead. `tests/known/test_a_pasted_site_file.py` shows it.
