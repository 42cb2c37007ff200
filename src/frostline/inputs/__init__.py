"""The files that people bring: layouts, outlines, links and loggers' files. An error names the cause."""
