# A team's numbers were lost beside a field `mote`

**Found by** an independent test of [the last fix](which-point-is-which-mote.md), which brought it.

**How it showed.** A layout had the boreholes 1 to 6 in `id`, and 0 to 5 in `mote`. The new survey had no names, so borehole 1 was shown only as mote 0. The places were right.
And the feature ids "1.0" and "2.0" became the names 1 and 2.

**Cause.** Beside a stated id, every number in `id` was taken for a GIS's count. And `.0` was cut from text as from a number.

**Fix.** In a new survey such numbers are names, unless they are the motes' own ids or count from 0. Text is kept as it is.

**Cost.** An `id` that is the same for several motes is refused, as it is without a field `mote`. A survey that exists takes no new names from such numbers, since a file with some of its motes cannot show whether they count from 0.

**Tests.** `test_a_teams_numbers_are_names_beside_a_field_mote_too` and `test_a_feature_id_that_is_text_keeps_its_last_zero`.
