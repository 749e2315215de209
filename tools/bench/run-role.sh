#!/usr/bin/env bash
# Runs one role of a benchmark cluster on separate machines, with TLS and tokens. See docs/scaling.md.
set -euo pipefail

print_usage() {
    cat <<USAGE
Usage: $0 ROLE [OPTIONS] [-- ARGUMENTS]

Roles. ARGUMENTS go to the program that the role runs:
  credentials  Create a certificate for all hosts, a token and a cluster id in --credentials
  s3           Run a bulk storage stand-in, on the port of --bulk
  bulk-router  Run the router to them, which each serving and load machine needs if --bulk has several
  store        Run the store node at --address, and format its directory the first time
  server       Run the serving process at --address, with a retention of 10 minutes
  floor        Run the floor probe's hops beside the store node or serving process at --address
  wait         Wait until every serving process is ready
  load         Run quirelog-bench against the cluster. ARGUMENTS start with the subcommand
  generator    Run quirelog-bench generator

Options. Every machine can be given the same ones, apart from --address:
  --stores HOST:PORT,...   Each store node also uses the next three ports
  --servers HOST:PORT,...  Each serving process also uses the next port
  --bulk HOST:PORT,...     All with the same port. The router uses the next one
  --address HOST:PORT      This node's element of --stores or --servers
  --credentials DIR
  --data DIR               Gets a subdirectory for each node, and ROLE-PORT.pid for a store node or serving process
  --binary FILE            The quirelog binary to measure [default: target/release/quirelog]
  --bench FILE             [default: target/release/quirelog-bench]
  --shards COUNT           [default: the number of store nodes]
  --zones COUNT            Store nodes and serving processes are dealt to this many zones [default: none]
  --hot-budget SIZE        [default: 64GiB]
  --listen-host ADDRESS    [default: 0.0.0.0]

Bulk storage, the floor probe and the generators' port have no authentication, so use a private network.
USAGE
}

fail() {
    echo "$0: $1" >&2
    exit 2
}

declare -A options=([stores]='' [servers]='' [bulk]='' [address]='' [credentials]='' [data]='' [shards]='' [zones]=''
    [binary]=target/release/quirelog [bench]=target/release/quirelog-bench [hot-budget]=64GiB [listen-host]=0.0.0.0)
role=${1:---help}
shift || true
while (($# > 0)) && [[ $1 != -- ]]; do
    [[ $1 == --?* && -v options[${1#--}] ]] || fail "unknown option $1; see --help"
    (($# > 1)) || fail "$1 needs a value"
    options[${1#--}]=$2
    shift 2
done
shift || true

IFS=, read -ra stores <<<"${options[stores]}"
IFS=, read -ra servers <<<"${options[servers]}"
address=${options[address]} credentials=${options[credentials]} data=${options[data]}
binary=${options[binary]} bench=${options[bench]}
listen_address=${options[listen-host]}:${address##*:}
node_directory=$data/$role-${address##*:}
tls_arguments=(--tls-ca "$credentials/ca.crt" --tls-cert "$credentials/node.crt" --tls-key "$credentials/node.key")
client_arguments=(--ca-file "$credentials/ca.crt" --token-file "$credentials/bench.token")

bulk_address=${options[bulk]}
[[ $bulk_address != *,* ]] || bulk_address=127.0.0.1:$((${bulk_address##*:} + 1))

require_options() {
    for name in "$@"; do
        [[ -n ${options[$name]} ]] || fail "role $role needs --$name"
    done
}

join_with_commas() {
    local IFS=,
    echo "$*"
}

# Prints the address $1 with its port raised by $2.
offset_port() {
    echo "${1%:*}:$((${1##*:} + $2))"
}

# Prints the index of --address among the arguments.
find_address_index() {
    local index=0 candidate
    for candidate in "$@"; do
        [[ $candidate == "$address" ]] && echo "$index" && return
        index=$((index + 1))
    done
    return 1
}

# Prints the zone of the node with the index $1, if there are zones.
get_zone() {
    [[ -z ${options[zones]} ]] || echo "zone-$(($1 % options[zones]))"
}

exec_node() {
    mkdir -p "$node_directory"
    echo $$ >"$node_directory.pid"
    exec "$binary" "$@"
}

create_credentials() {
    require_options credentials stores servers
    mkdir -p "$credentials"
    "$binary" certificates --dir "$credentials" "node=$(join_with_commas "${stores[@]%:*}" "${servers[@]%:*}")" "$@"
    "$binary" token create --tokens "$credentials/tokens.toml" --name bench --scope admin >"$credentials/bench.token"
    od -An -N4 -tu4 /dev/urandom | tr -d ' ' >"$credentials/cluster-id"
}

run_s3() {
    require_options bulk data
    exec "$binary" s3 --data-dir "$data/s3" --listen "${options[listen-host]}:${options[bulk]##*:}" \
        --allow-unauthenticated-network "$@"
}

run_store() {
    require_options address stores credentials data
    local index member_index zone members=()
    index=$(find_address_index "${stores[@]}") || fail "--address $address is not in --stores"
    for member_index in "${!stores[@]}"; do
        zone=$(get_zone "$member_index")
        members+=("$((member_index + 1))=${stores[member_index]}${zone:+@$zone}")
    done
    if [[ ! -e $node_directory/data ]]; then
        mkdir -p "$node_directory"
        "$binary" init-store --data-dir "$node_directory/data" --node-id $((index + 1)) \
            --cluster-id "$(<"$credentials/cluster-id")" --members "$(join_with_commas "${members[@]}")" \
            --shard-count "${options[shards]:-${#stores[@]}}" --hot-budget "${options[hot-budget]}"
    fi
    exec_node store --data-dir "$node_directory/data" --runtime-dir "$node_directory/run" --node-id $((index + 1)) \
        --listen "$listen_address" --http-listen "$(offset_port "$listen_address" 1)" --advertise "$address" \
        --peers "${options[stores]}" --zone "$(get_zone "$index")" "${tls_arguments[@]}" "$@"
}

run_server() {
    require_options address stores bulk credentials data
    local index
    index=$(find_address_index "${servers[@]}") || fail "--address $address is not in --servers"
    export QUIRELOG_RETENTION=${QUIRELOG_RETENTION:-10m}
    exec_node serve --listen "$listen_address" --advertise-url "https://$address" --stores "${options[stores]}" \
        --cache-dir "$node_directory" --bulk-endpoint "http://$bulk_address" --bulk-anonymous \
        --zone "$(get_zone "$index")" --tokens "$credentials/tokens.toml" "${tls_arguments[@]}" "$@"
}

# A chain goes from a serving machine to one store machine, and on to the next, which writes the message.
run_floor() {
    require_options address stores data
    local index
    trap 'kill $(jobs -p) 2>/dev/null' EXIT
    if index=$(find_address_index "${stores[@]}"); then
        mkdir -p "$data"
        "$bench" baseline-hop --listen "$(offset_port "$listen_address" 3)" --data-dir "$data" &
        "$bench" baseline-hop --listen "$(offset_port "$listen_address" 2)" \
            --next "$(offset_port "${stores[(index + 1) % ${#stores[@]}]}" 3)" &
    else
        index=$(find_address_index "${servers[@]}") || fail "--address $address is not in --stores or --servers"
        "$bench" baseline-hop --listen "$(offset_port "$listen_address" 1)" \
            --next "$(offset_port "${stores[index % ${#stores[@]}]}" 2)" &
    fi
    wait -n
}

wait_for_servers() {
    require_options servers credentials
    for server in "${servers[@]}"; do
        curl --silent --fail --noproxy '*' --max-time 5 --retry 120 --retry-delay 1 --retry-all-errors \
            --output /dev/null --cacert "$credentials/ca.crt" "https://$server/readyz" || fail "$server is not ready"
    done
}

run_load() {
    require_options servers bulk credentials data
    (($# > 0)) || fail "role load needs a subcommand of quirelog-bench after --"
    local server store store_urls=() floor_addresses=() fleet_arguments=(--bulk-url "http://$bulk_address" --ledger-dir "$data/ledgers")
    for server in "${servers[@]}"; do
        floor_addresses+=("$(offset_port "$server" 1)")
    done
    for store in "${stores[@]}"; do
        store_urls+=("https://$(offset_port "$store" 1)")
    done
    ((${#stores[@]} == 0)) || export QUIRELOG_BENCH_STORE_URLS
    QUIRELOG_BENCH_STORE_URLS=$(join_with_commas "${store_urls[@]}")
    [[ $1 != post-invoice && $1 != overload ]] || fleet_arguments=()
    exec "$bench" "$@" --urls "$(join_with_commas "${servers[@]/#/https://}")" "${client_arguments[@]}" \
        --baseline-addresses "$(join_with_commas "${floor_addresses[@]}")" "${fleet_arguments[@]}"
}

case $role in
credentials) create_credentials "$@" ;;
s3 | store | server | floor | load) "run_$role" "$@" ;;
bulk-router) require_options bulk && exec "$bench" bulk-router --listen "$bulk_address" --backends "${options[bulk]}" "$@" ;;
wait) wait_for_servers ;;
generator) require_options credentials && exec "$bench" generator "${client_arguments[@]}" "$@" ;;
-h | --help) print_usage ;;
*) fail "unknown role $role; see --help" ;;
esac
