# How a gateway gets every page

## The uplink
