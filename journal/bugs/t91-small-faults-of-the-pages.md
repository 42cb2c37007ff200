# T91: small faults of the pages

An independent test of the pages found these in 0.6.0, in a browser.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A mote's page counted 4 of 12 times in doubt, and said that its clock was wrong | Only the last profiles were looked at one by one | All that are in doubt are, and the clock "may have been" wrong | `tests/watch/test_unknown_losses.py` |
| "1 reading lost or in doubt" for one refresh, during `submit` | An offer with no reply yet was taken for one whose mote went down | In a running mesh, a sound mote's last offer is pending | `tests/report/test_fates.py` |
| A report said that the drone had what gateways had brought, and that 96 came home of 84 | Its words predated gateways, and it counted lost readings whose rows came again | It names both ways, and counts those apart | the same |
| Two counts of silent motes after a roll call | The tile left out those that a flight had missed too | The tile and the metric count the states that the map shows | `tests/office/test_between_flights.py` |
| No warning for a minute when `watch` hung, and no new try for three | The pause was three times the failed request's length | It warns after 5 s, and tries again 1 s after a failure | `tests/watch/test_real_gateway_in_a_browser.py` |
| The key Down changed the time too. Tables lost their titles on a phone | The cursor kept its index. The whole first row was hidden | It keeps its time. The title stays | the same |

A survey so large that an update takes over 5 s now shows the warning until each answer comes.
