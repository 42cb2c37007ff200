# A logger's heading was passed over, or was no heading

**Found by** an independent test of the clients, as a lead. Tests showed both.

**How it showed.** Under `Date Time GMT-08:00`, times counted as UTC, eight hours out. A first row that began `Sat Aug 1` was taken for the header, and lost.

**Cause.** Nothing read the first heading but to tell it from a date, and two digits were too few for that.

**Fix.** A time with no zone is refused if its heading has an offset, "local", or the usual name of another zone. A heading with any digit outside a zone must say `time` or `date`.

**Cost.** A heading such as `t0` must be renamed. A zone that is named in some other way still goes unnoticed.

**Tests.** The last three of `tests/exports/test_logger_file.py`.
