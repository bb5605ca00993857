# The events of `run-local lifecycle`, which sources this file. Each command of an operator overlaps a fault.

ledger_urls=$(printf 'http://%s:8600\n' "${replicas[@]}" | paste -sd,)

# retry_command ARGUMENT... repeats a command, as the manual tells an operator to after a fault.
retry_command() {
  for _ in {1..20}; do
    ("$@") >>operator.log 2>&1 && return
    sleep 1
  done
  echo "run-local: $* has failed 20 times; see operator.log" >&2
  return 1
}

# run_during_fault FAULT HOST ARGUMENT...
run_during_fault() {
  retry_command "${@:3}" &
  local command_pid=$!
  inject_fault "$1" $((1 + RANDOM % 3)) "$2"
  wait "$command_pid"
}

# cast_votes ARGUMENT... makes every owner support one proposal.
cast_votes() {
  local height host vote_pids=()
  height=$(curl -fs --retry 20 --retry-all-errors --retry-delay 1 "http://${nodes[0]}:8700/v1/status" | jq '.height + 25')
  for host in "${nodes[@]}"; do
    retry_command exec_action "$host" operator "$@" --activation-height "$height" &
    vote_pids+=($!)
  done
  inject_fault kill 2 "${gateways[RANDOM % 3]}"
  wait "${vote_pids[@]}"
}

get_owner() { ./kaldera key show --key "$(get_node_directory "$1")/owner.key" --address; }

sleep 10
inject_fault delay 8 "${gateways[@]}"

echo "$SECONDS s: every replica is replaced, from the archive and the last leader's disk"
leader=$(find_leader)
for host in "${replicas[@]}"; do kill_process "$host"; done
cp -a "$leader/net/ledger" last-leader
for host in "${replicas[@]}"; do (exec_action "$host" wipe) && rm -rf "${watermark_directory:?}/$host"; done
./kaldera ledger restore --dir "${replicas[0]}/net/ledger" --archive "$PWD/archive" --backup last-leader \
  --watermark-dir "$watermark_directory/${replicas[0]}" >>operator.log 2>&1
for host in "${replicas[@]}"; do start_process "$host"; done
for host in "${replicas[@]}"; do (exec_action "$host" wait-serving); done
reboot_count=1

echo "$SECONDS s: listing"
cast_votes vote-listing GEM --issuer "$(get_owner "${nodes[0]}")" --supply-max 1000 --initial-supply 600 --price USD=2

echo "$SECONDS s: a fourth replica joins and leaves"
joiner=$address_prefix.253 producer_directory=${replicas[0]}/net/ledger
mkdir "$joiner" && cp "$producer_directory/producer.key" "$joiner/"
./kaldera ledger run --dir "$joiner" --listen "$joiner:8600" --join "$(printf '%s:8610\n' "${replicas[@]}" | paste -sd,)" --replica-address "$joiner:8610" \
  --replica-listen "$joiner:8610" --watermark-dir "$watermark_directory/$joiner" --archive "$PWD/archive" \
  --block-interval "$BLOCK_INTERVAL" --fork-probability "$FORK_PROBABILITY" --fork-mode drop >>"$joiner.log" 2>&1 &
pids[$joiner]=$!
run_during_fault kill "$(find_leader)" ./kaldera ledger replicas add "$joiner:8610" --url "http://$joiner:8600" --dir "$joiner" --ledger "$ledger_urls"
run_during_fault pause "${replicas[RANDOM % 3]}" ./kaldera ledger replicas remove "$joiner:8610" --dir "$joiner" --ledger "$ledger_urls"
kill_process "$joiner"

echo "$SECONDS s: handover"
next_key=$(./kaldera key new --key producer-next.key --json 2>>operator.log | jq -r .public_key)
for host in "${replicas[@]}"; do cp producer-next.key "$host/net/ledger/"; done
for host in "${nodes[@]}"; do
  retry_command ./kaldera ledger handover approve "$next_key" --key "$(get_node_directory "$host")/signing.key" --ledger "$ledger_urls" --output "approval-$host.json"
done
run_during_fault kill "$(find_leader)" ./kaldera ledger handover run --dir "$producer_directory" --ledger "$ledger_urls" approval-*.json

# Without half of the keys, only substitutes can sign the rotation.
echo "$SECONDS s: half of the signing keys are lost"
for host in "${nodes[@]:node_count / 2}"; do
  kill_process "$host"
  rm "$(get_node_directory "$host")/signing.key"
  ./kaldera key new --key "$(get_node_directory "$host")/signing.key" >>operator.log 2>&1
  start_process "$host"
done
for host in "${nodes[@]:node_count / 2}"; do
  retry_command ./kaldera operator key-proof --dir "$(get_node_directory "$host")" --owner "$(get_owner "$host")" --output "proof-$host.json"
  run_during_fault pause "${gateways[RANDOM % 3]}" exec_action "$host" operator replace-key --proof "proof-$host.json"
done

faults=(kill pause wipe)
until grep -q 'traders finished' recorder.log; do
  kill -0 "${pids[recorder]}"
  inject_fault "${faults[RANDOM % 3]}" $((1 + RANDOM % fault_s_max)) "${gateways[@]:RANDOM % 3:2}"
done

echo "$SECONDS s: closing"
cast_votes vote-closing
until [[ $(curl -s "http://${nodes[0]}:8700/v1/status") =~ \"stage\":\"(refunding|paying|closed)\" ]]; do
  kill -0 "${pids[recorder]}"
  sleep 0.2
done
inject_fault kill 2 "$(find_leader)" "${nodes[@]:node_count / 2}"
