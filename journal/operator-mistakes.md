# An operator's mistakes

At commit 5b7ad6f, seven scripts that drive real daemons showed what a plausible slip could do. An edited `window_hours` made `fly` promise 480 hours. An edited `deployed`, provisioning from a backup, a slow drone clock
and `--new-key` with an old archive each left a sealed reading out of an hour that was called `complete`. A clock a month ahead misdated readings and locked the archive. A backup gave one id twice.

They have one cause: a file or a clock was believed although nothing showed that it was the right one. Each is now checked against something that the slip cannot change.

| believed | now checked against | code |
| --- | --- | --- |
| the survey's file | a MAC over all its settings | `formats/survey_file.py` |
| the list of provisioned ids | the inode and change time of a file beside it | `device/ledger.py` |
| a first image | the random *life* of the flash that the drone met before | `Rosters.note_life` |
| the drone's clock | the motes' clocks, or the operator's word | `drone/clock_check.py` |
| the archive's record of rosters | any mote's roster, or the operator's word | `drone/visit_client.py` |

The options below were weighed on paper, unless a result is given.

## The survey's file
Motes could tell the drone a digest of their settings. That adds nothing to the MAC: two sound files of one survey differ only in `added`, and the drone takes the higher of the file's and its archive's.
A file with no MAC is refused, or deleting a line would undo the check.

## First images
| option | why not, or why |
| --- | --- |
| date each image, and let it vouch for nothing earlier | Every image is made after hour 0, so no first flight could call hour 0 `complete`. The drone would need the date of the true deployment, and a backup from before it lacks just that |
| let an image vouch only once it has voted in the survey's first round | A mote that is switched on late would be `behind` for a window, though the promises count it |
| keep the ledger in the user's home folder | It survives a restored survey folder, but is hidden state, and is missing for another user or in a container |
| put the folder's path in the ledger | A backup that is restored in place has the same path |
| **a ledger that knows a copy of itself** | Chosen. A copy gives no image at all, so it does not matter when the board is swapped in. A false alarm, as after `chown`, costs a window of standing or a `--first-id` |
| **a life drawn at the first boot** | Chosen too, since no ledger sees a copy of the mote's own folder. A number in the image would be copied with it |

Left: an image that is put back before any flight has met its mote. To the drone that is a mote switched on late. The black-box season `daemons-planted` is that case.
Also left: two devices that run under one id at once.

Provisioning used to note the ids first and write the images afterwards, so a full disk cost those motes their images. It now writes all files aside, then the ledger, and then renames them.

## The drone's clock
A real drone cannot go back, and knows what most motes say only late in its route.

| option | why not, or why |
| --- | --- |
| set each mote that itself agrees | A drone and a wiped mote that both lack a clock's battery can agree on one wrong time, and the wipe is then dated too early |
| trust a running majority | The first few motes may share a fault. It would set clocks before most have agreed |
| **wait until the majority is certain** | Chosen. On a bench the drone then meets the first motes again. On a one-way route half or more go unset, and `fly` names them and asks for `--trust-clock` |

An undated flight could have kept the verdicts of the one before. But an hour would then be `complete` without what sealed between the two, so it covers nothing.
Flights that were dated ahead lose their covers for good. Ignoring them only while their date lies ahead would bring a false cover back on that date.

A mote drops a visit that is dated after a later one, but never its last visit, since the new one may be the wrong one. So one wrong date, either way, moves no loss that was rightly dated to an earlier time.

Wrong guess: that a flight should have no date until its clock is trusted. The black-box season `daemons` kills a drone early in its flight, and the export then left out the hours since the flight before.
A flight now starts with its own clock's date and no cover, and loses that date if it lands in doubt.

Wrong guess: a `TimeSync` that spans all time would change nothing by itself. It moved a clock that was before the survey's start up to hour 0, and such a mote also reports 0 and so "agreed" with a drone in the survey's first minute.
The mote now ignores that `TimeSync`, and a report of 0 never agrees.

## An old archive
A drone cannot tell a roster that a thief forged from one that its archive is too old to know. A MAC on each roster would tell, but costs bytes in every roster that motes pass on. So the safe reading is the default, and `--newest-archive` is the other.

The old rule took two motes' word, and only refused the roll call. Written-off motes that had not heard of their roll call still made a quorum, and a test showed a false `complete` with one mote in reach that knew better. One mote is now enough.
Wrong guess: that this could hold for every flight. The fuzzer of visits failed, since one lying mote then spoils a flight. A testbed keeps the record itself, so its flights still take two motes' word.
A real flight still can be spoilt so, by a captured mote, until the operator gives that flag.

## Tests
`tests/device/test_mistakes.py` runs the real commands over real motes in one process, with no daemons and no waiting (`tests/support/desk.py`). Its 46 cases take under ten seconds on four cores, where the seven scripts take some three minutes.
