# Tests that were replaced when ids were bound at provisioning, and with the upgrade's new rule

| test | change | why |
| --- | --- | --- |
| `device/test_binding`: the tests of `--moved-to`, of binding at the first start, of an address drawn at each boot, and of a copy that exits | `test_no_copy_acts_as_its_mote…` draws the moment of the copy, with wipes and new settings. Others try a bench's folder on a device, and a swapped radio | `--moved-to` and late binding are gone. Another board now runs, so the tests ask whether it takes a reading or may vote, and no longer whether its files are unchanged |
| `device/test_binding`: the two tests of a missing radio | `test_a_mote_whose_radio_has_died…` and `test_a_disk_that_is_moved…` have the same histories, and also demand that a copy with no radio refuses | Stricter |
| `device/test_new_settings` | Removed. `test_a_binding_outlasts_new_settings` is in `test_binding`, and the case of a dismissal in `test_dismissal` | Its other cases were of moves, or of new settings that change the radio, which must now be refused or ignored |
| `device/test_dismissal_on_a_full_disk` | Now `test_dismissal`, with the same drawn failures and seeds, and with a missing radio too. The cases with `--moved-to`, and of a board that must not leave, are gone | No word undoes a dismissal, and no board leaves |
| `device/test_other_boards` | The copy that the drone stops is now bound by hand to a second address. The tests of the operator's word are gone, and so are the waits for an exit. Two tests of real daemons are new | The same |
| `device/test_boards_in_one_flight`, `test_boards_in_reach_together`, `drone/test_own_readings` | A dismissed board stays in reach, which was the harder of their two cases. `may_leave` is no longer asserted. In `test_but_one_that_has_run_as_the_mote_again_does` the flash is restored too | No board leaves, and the flash now always keeps a dismissal |
| `device/test_rival_boards`, `test_hidden_rivals`, `test_clones_of_two_teams` | One file. Histories with two addresses are unchanged. Those of a cure, a restart, wrong clocks and a lost record now use twins that have found each other. Removed: clones met in turn, by two teams, or in drawn turns, and the five tests that one board never passes for two | Those tested the inference from uptimes, which is deleted. The promises now assume that each board has its own address |
| `known/test_two_boards`, the twin of `known/test_what_a_mote_cannot_undo`, and the last of `mote/test_twins`, all expected to fail (M4) | `device/test_perfect_clones` and `test_a_twin_that_no_round_has_met…` assert what is true of both a clone and a restart | The same assumption |
| `checks/history`: the faults `copy`, `move` and `twin`, and S22 | `move` tries the flash in a spare and puts it back. `twin` has the same address. Another board must refuse a reading and say why, where it had to exit and write nothing. It is offered one reading, not one every 20 ms | The same. A refusal by another board is now counted for its id, so many would spoil the record's count |
| `upgrade/test_misreads`: `test_of_too_many_the_newest_are_kept` | Replaced by drawn misreadings. Six cases have lost their mark | All are kept now |
