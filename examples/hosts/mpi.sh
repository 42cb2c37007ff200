#!/bin/sh
# Runs a scenario with one host for each line of HOSTS, started by Open MPI. RUN must be a new folder that all
# the machines share. For four hosts on this machine:
#
#     yes "$(hostname)" | head -4 > hosts.txt
#     examples/hosts/mpi.sh scenarios/small.toml hosts.txt runs/mpi
set -eu
scenario=$1 hosts=$2 run=$3
shift 3

mkdir -p "$run"
frostline key "$run/survey.key"
start=$(($(date +%s) + ${LEAD_SECONDS:-20}))
set -- "$scenario" --hosts "$hosts" --key "$run/survey.key" --out "$run" \
    --start "$start" --hour-seconds "${HOUR_SECONDS:-60}" "$@"

# The observer stays on this machine. It ends by itself, soon after the last hour.
frostline observe "$@" &
observer=$!
trap 'kill "$observer" 2> /dev/null || true' EXIT

# `seq` gives rank N the Nth line. A host is many processes, so it is not bound to one core.
# With recovery, the death of one host does not end the rest.
mpirun --hostfile "$hosts" --map-by seq --bind-to none --oversubscribe --enable-recovery frostline host "$@"
wait "$observer"
trap - EXIT

frostline merge "$scenario" "$run" --key "$run/survey.key" --out "$run/merged"
frostline check "$run/merged"
