"""An upgrade from an earlier release, with real daemons and a real drone."""
