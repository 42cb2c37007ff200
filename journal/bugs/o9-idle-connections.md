# O9: idle connections locked the gateways out

**Found by** an independent stress test of the real office.

**How it showed.** With 1,024 files allowed, 1,100 idle connections stopped every upload, and the log grew by megabytes a second.

**Cause.** The office kept any number of connections that had shown no token, and ran out of files.

**Fix.** It keeps at most 2,000 of them, or half of its files. One more closes the oldest of the address that has the most. A gateway's refusals are logged only when their status changes, a damaged list of gateways logs no traceback, and a request for any other path is refused before its body too.

**Cost.** A flood from thousands of addresses, or from the gateway's own, can still push out a gateway that is slow to shake hands. A connection that has shown its token is never pushed out.

**Tests.** `tests/office/test_guards.py` opens 5,000 connections to an office with 1,024 files.
