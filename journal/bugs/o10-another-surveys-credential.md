# O10: another survey's credential was taken

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** A gateway was given the credential of another survey's mote with the same id. That office acknowledged and dropped its readings, and called its own motes `heard`.

**Cause.** Neither the credential nor an upload named the survey.

**Fix.** Each request has a MAC of the token under the mote's own key, and the office answers 403 to a wrong one. A field in the credential would not have protected the credentials of 0.6.0, which this does.

**Cost.** 35 bytes a request, within what the gateway already counted. A gateway that still runs 0.6.0 sends no such proof, and is taken as before.

**Tests.** `tests/office/test_guards.py`, and on real daemons `tests/gateway/test_real_daemon.py`.
