# A source that never heard an outcome filled the others' flash

A source that hears no decision for three hours sends each reading only once. The round of pages took a page's terms for a decision. So a source that lost power before every outcome sent its readings again in every turn, and six motes' flashes were full after 33 hours.

Terms now count only if the page is empty, since it then has no outcome. The test is `test_a_source_that_browns_out_before_each_decision_does_not_fill_the_others_flash`, unchanged.
