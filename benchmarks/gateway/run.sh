#!/bin/bash
# Compares gateways with nginx for one hot manifest of 1,200 bytes without TLS, in requests per second of the server's CPU time.
# Usage: run.sh [EXECUTABLE...], with tallyrod as the default. It needs 4 cores, nginx, curl, jq, taskset and wrk.
# PORT is nginx's, THREADS, CONNECTIONS and DURATION are wrk's, and ROUNDS is the number of alternations.
set -eu
[ $# -gt 0 ] || set -- tallyrod
port=${PORT:-24080} directory=$(mktemp -d)
read -r server_core other_cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done | xargs)
pids=()
trap 'kill "${pids[@]}" && wait "${pids[@]}" || true; kill $(jobs -p); wait; rm -r "$directory"' EXIT
mkdir -p "$directory/site/demo"
head -c 900 /dev/urandom | base64 -w0 >"$directory/site/demo/manifest.json"
taskset -c "${other_cores// /,}" "$1" devnet --json --directory "$directory" >"$directory/devnet.json" &
until [ -s "$directory/devnet.json" ]; do kill -0 $! && sleep 1; done
"$1" put demo/manifest.json "$directory/site/demo/manifest.json" --config "$directory/client.yaml" >/dev/null

cat >"$directory/nginx.conf" <<END
daemon off; master_process off; pid nginx.pid;
events { worker_connections 8192; }
http {
	access_log off; keepalive_requests 1000000000; types { application/json json; }
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	server { listen 127.0.0.1:$port; root site; }
}
END
taskset -c "$server_core" nginx -p "$directory" -c nginx.conf -e stderr &
names=(nginx "$@") pids=($!) urls=("http://127.0.0.1:$port")
for executable; do
	output=$directory/gateway-${#pids[@]}
	taskset -c "$server_core" "$executable" gateway --json --listen 127.0.0.1:0 --config "$directory/client.yaml" --state-directory "$output" >"$output.json" &
	pids+=($!)
	until [ -s "$output.json" ]; do kill -0 $! && sleep 1; done
	urls+=("$(jq -r .url "$output.json")")
done

get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }
for _ in $(seq "${ROUNDS:-3}"); do
	for index in "${!names[@]}"; do
		url=${urls[index]}/demo/manifest.json
		curl -sf "$url" | cmp - "$directory/site/demo/manifest.json"
		start_ticks=$(get_cpu_ticks "${pids[index]}")
		report=$(taskset -c "${other_cores// /,}" wrk -t"${THREADS:-3}" -c"${CONNECTIONS:-1000}" -d"${DURATION:-4s}" --timeout 10s "$url")
		ticks=$(($(get_cpu_ticks "${pids[index]}") - start_ticks))
		if grep -E 'Non-2xx|Socket errors' <<<"$report"; then exit 1; fi
		rate=$(($(awk '/requests in/ { print $1 }' <<<"$report") * $(getconf CLK_TCK) / ticks))
		[ "$index" -gt 0 ] || nginx_rate=$rate
		echo "${names[index]}: $rate requests per core-second, $((100 * rate / nginx_rate))% of nginx"
	done
done
