# Counting the processor

## The problem
The energy figures were the radio's alone. A trial under MicroPython put the processor at about as much again.
