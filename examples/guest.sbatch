#!/bin/bash
# Lends one node of a Slurm cluster to a pool, for as long as the job lasts. Use `sbatch --array=1-20` for twenty.
#
#     sbatch guest.sbatch ~/north.invitation
#
#SBATCH --job-name=driftwell
#SBATCH --nodes=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=08:00:00
set -eu

# It must be on one of the node's real disks, and not in memory.
scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/driftwell.XXXXXX")
trap 'rm -rf "$scratch"' EXIT

# The threads and the memory follow the job's limits.
driftwell server --guest --invitation "$1" --dir "$scratch/data" --name "$SLURM_CLUSTER_NAME-$SLURM_JOB_ID" "${@:2}" &
server=$!

# When the job ends, Slurm sends SIGTERM to each of its processes. The folder must stay until the server has handed over.
trap 'wait "$server"; exit' TERM
wait "$server"
