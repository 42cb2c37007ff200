"""An upgrade from release 0.2.0, with real daemons and a real drone."""
