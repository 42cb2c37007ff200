"""`make devices`: daemons on a Linux kernel's own 802.15.4 stack and MTD, in an emulated machine."""
