#!/bin/bash
# Measures a gateway's reads from the provider, and from the aggregators once the servers are paused. It needs tallyrod, curl, jq and wrk.
set -eu
script=$(realpath "$(dirname "$0")/reads.lua") directory=$(mktemp -d) servers=
cd "$directory"
trap 'kill -CONT $servers; kill $(jobs -p); wait; rm -r "$directory"' EXIT
tallyrod devnet --json --directory . >devnet.json &
until [ -s devnet.json ]; do sleep 1; done
servers=$(jq '.nodes[] | select(.role == "server").pid' devnet.json)
seq 100000 | awk '{ printf "{\"key\": \"demo/%d\", \"value\": \"%064d\"}\n", $1, $1 }' >keys.jsonl
tallyrod import keys.jsonl
tallyrod gateway --json --fallback aggregators --listen 127.0.0.1:0 >gateway.json 2>gateway.log &
until [ -s gateway.json ]; do sleep 1; done
tallyrod verdicts --follow --json | jq --unbuffered -r '"\(now | floor): epoch \(.verdict.epoch) \(.verdict.outcome)"' &
measure() {
	echo "== $1"
	wrk -t1 -c256 -d"$2" --timeout 10s --latency -s "$script" "$(jq -r .url gateway.json)" | grep -E '50%|99%|Requests/sec|invalid|errors'
}
for _ in 1 2 3; do
	measure provider 10s
	kill -STOP $servers
	curl -s "$(jq -r .url gateway.json)/demo/1" >/dev/null
	measure aggregators 10s
	kill -CONT $servers
	sleep 5
done
kill -STOP $servers
measure "aggregators, during an outage of three epochs" 90s
curl -s "$(jq -r .monitoring_url gateway.json)/metrics" | grep -E '^tallyrod_gateway_(fallback_reads|requests)_total'
