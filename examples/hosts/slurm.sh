#!/bin/sh
# Runs a scenario with one host on each node. RUN must be a new folder that all the nodes share.
#
#     sbatch --nodes 100 examples/hosts/slurm.sh scenarios/landslide.toml runs/slurm
#
#SBATCH --job-name frostline
#SBATCH --ntasks-per-node 1
#SBATCH --no-kill
set -eu
scenario=$1 run=$2
shift 2

mkdir -p "$run"
frostline key "$run/survey.key"
scontrol show hostnames "$SLURM_JOB_NODELIST" > "$run/hosts.txt"
start=$(($(date +%s) + ${LEAD_SECONDS:-60}))
set -- "$scenario" --hosts "$run/hosts.txt" --key "$run/survey.key" --out "$run" \
    --start "$start" --hour-seconds "${HOUR_SECONDS:-180}" "$@"

# The observer stays on the node that runs this script. It ends by itself, soon after the last hour.
frostline observe "$@" &
observer=$!

# Flash is synced often, so it goes on each node's own disk. A host that dies is part of the run.
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
    frostline host "$@" --flash "${TMPDIR:-/tmp}/frostline-$SLURM_JOB_ID" || true
wait "$observer"

frostline merge "$scenario" "$run" --key "$run/survey.key" --out "$run/merged"
frostline check "$run/merged"
