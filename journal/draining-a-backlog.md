# A backlog drains with rounds that follow each other
