# A logger is described once

## Real files
