#!/usr/bin/env bash
# Usage: postgres-cluster.sh start|urls|status --directory DIRECTORY [OPTION...]
# Runs three independent PostgreSQL servers as result stores. See bench/docs/results.md.
#   start                 Run the servers until SIGINT or SIGTERM, and restart any that exits
#   urls                  Wait for the servers, and print one --results option for each
#   status                Print whether each server accepts a login
#   --directory DIR       Holds the data and the logs
#   --nodes HOST:PORT,... Three addresses (default: 127.0.0.1, ports 15432, 15436 and 15440)
#   --node-index I        Run only server 0, 1 or 2
#   --secret-file FILE    The shared secret (default: DIR/secret, generated on one machine)
#   --timeout SECONDS     How long urls waits for two servers (default: 120)
set -euo pipefail
umask 077
export LC_ALL=C
source_directory=$(dirname "$(readlink -f "$0")")/..
programs=$(realpath -m "$source_directory/build/tools/usr/lib/postgresql/15/bin")

report_usage_error() {
  echo "postgres-cluster.sh: $*" >&2
  exit 2
}

parse_arguments() {
  command='' directory='' secret_file='' indexes=(0 1 2) timeout=120
  local nodes=127.0.0.1:15432,127.0.0.1:15436,127.0.0.1:15440 address
  while (($#)); do
    [[ $1 != --*=* ]] || set -- "${1%%=*}" "${1#*=}" "${@:2}"
    case $1 in
      start | urls | status) command=$1 && shift && continue ;;
      -h | --help) sed -n '2,/^set/s/^# //p' "$0" && exit ;;
      url) report_usage_error "each server now has its own URL: use urls, which prints the options" ;;
      --bootstrap) report_usage_error "omit --bootstrap: an empty store is filled from the others" ;;
      --directory) directory=${2-} ;;
      --nodes) nodes=${2-} ;;
      --node-index) indexes=("${2-}") ;;
      --secret-file) secret_file=${2-} ;;
      --timeout) timeout=${2-} ;;
      *) report_usage_error "unknown argument $1; see --help" ;;
    esac
    shift 2 || report_usage_error "$1 needs a value"
  done
  [[ $command && $directory ]] || report_usage_error "expected a command and --directory; see --help"
  [[ ${indexes[0]} == [012] ]] || report_usage_error "--node-index must be 0, 1 or 2, got ${indexes[0]}"
  [[ $timeout =~ ^(0|[1-9][0-9]*)$ ]] || report_usage_error "--timeout must be whole seconds, got $timeout"
  nodes=${nodes,,}
  read -ra addresses <<<"${nodes//,/ }"
  for address in "${addresses[@]}"; do
    [[ $address =~ ^[a-z0-9.-]+:([1-9][0-9]{0,4})$ && ${BASH_REMATCH[1]} -le 65535 ]] ||
      report_usage_error "--nodes: expected HOST:PORT, got $address"
  done
  [[ ${#addresses[@]} == 3 && -z $(printf '%s\n' "${addresses[@]}" | sort | uniq -d) ]] ||
    report_usage_error "--nodes: expected three different addresses, got $nodes"
  directory=$(realpath -m -- "$directory")
  secret_file=${secret_file:-$directory/secret}
}

derive_password() {
  [[ -r $secret_file ]] || report_usage_error "cannot read the secret $secret_file"
  local secret
  secret=$(sed '1s/^\xef\xbb\xbf//' "$secret_file" | tr -d '[:space:]')
  ((${#secret} >= 16)) || report_usage_error "$secret_file: the secret needs at least 16 characters"
  password=$(printf 'curlew %s' "$secret" | sha256sum | cut -c1-64)
}

# The next three functions run as the servers' user, in a store's directory.

# Each server signs its own certificate. Channel binding lets the password authenticate it.
create_data_directory() {
  # Release 0.6.0 created the log as root.
  [[ ! -e postgresql.log || -w postgresql.log ]] || mv postgresql.log postgresql.log.old
  [[ ! -e data ]] || return 0
  exec >>postgresql.log 2>&1
  "$programs/initdb" -D data.new --username=postgres --encoding=UTF8 --locale=C --data-checksums \
    --no-sync --auth=reject
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=curlew \
    -days 36500 -keyout data.new/server.key -out data.new/server.crt
  printf '%s\n' "CREATE ROLE curlew LOGIN PASSWORD '$password'" "CREATE DATABASE curlew OWNER curlew" |
    "$programs/postgres" --single -D data.new --exit_on_error=on --fsync=off \
      --log_min_error_statement=panic postgres
  printf '%s\n' "local all postgres trust" "hostssl curlew curlew all scram-sha-256" >data.new/pg_hba.conf
  "$programs/initdb" --sync-only -D data.new
  mv data.new data
  sync .
}

start_server() {
  exec >>postgresql.log 2>&1
  # After a restart, another process can have the ID in these files. A server that was started
  # without this script's lock is recognized by its working directory.
  if [[ ! /proc/$(head -n 1 data/postmaster.pid 2>/dev/null)/cwd -ef data ]]; then
    rm -f data/postmaster.pid data/.s.PGSQL.*.lock
  fi
  # The command line overrides every configuration file.
  exec "$programs/postgres" -D data -h "$host" -p "$port" -k . --ssl=on --fsync=on \
    --full_page_writes=on --max_connections=1000 --jit=off --dynamic_shared_memory_type=mmap
}

print_last_error() {
  tail -n 20 postgresql.log | grep -oE '(FATAL|PANIC|error|could not bind).*' | tail -n 1
}

# Replaces this shell by one that runs the function $1 as the servers' user. That user can make any
# name in the directory a link, so root follows none. Every process of a server inherits the lock.
exec_in_store() {
  cd "$store_directory" || exit
  exec "${as_owner[@]}" flock --no-fork --nonblock . "$BASH" -eu -o pipefail \
    <<<"$(declare -p programs password host port && declare -f "$1"); $1 </dev/null"
}

prepare_store_directory() {
  mkdir -p "$store_directory" && sync "$store_directory/.." &&
    { ((EUID != 0)) || chown nobody:nogroup "$store_directory/."; } &&
    flock --verbose --nonblock "$store_directory" rm -rf "$store_directory/data.new" >/dev/null
}

run_store() {
  local store_directory=$directory/store$1 host=${addresses[$1]%:*} port=${addresses[$1]#*:}
  local reported_line='' line
  # On its own machine, a host name often resolves to a loopback address.
  [[ $host =~ ^[0-9.]+$ || $host == localhost ]] || host='*'
  trap 'jobs -p | xargs -r kill -INT; wait; exit 0' INT TERM HUP
  while true; do
    if line=$(prepare_store_directory 2>&1); then
      if (exec_in_store create_data_directory); then
        exec_in_store start_server &
        wait $! || true
      fi
      line=$(exec_in_store print_last_error) || true
    fi
    [[ $line == "$reported_line" ]] || echo "store$1 exited; restarting it. $line" >&2
    reported_line=$line
    sleep 1
  done
}

start_stores() {
  (umask 022 && mkdir -p "$directory")
  ! compgen -G "$directory/store?/patroni.yml" >/dev/null ||
    report_usage_error "$directory has the replicated store of an earlier release. Keep it, start" \
      "in a new --directory, and copy it with 'curlew-bench results deliver' (bench/docs/results.md)"
  if [[ ! -e $secret_file && ${#indexes[@]} == 3 ]] && ! compgen -G "$directory/store?/data" >/dev/null; then
    openssl rand -hex 32 >"$secret_file.new" && sync "$secret_file.new" && mv "$secret_file"{.new,}
  fi
  derive_password
  if ((${#indexes[@]} > 1)); then
    trap 'jobs -p | xargs -r kill; wait; exit 0' INT TERM HUP
    for index in "${indexes[@]}"; do
      setpriv --pdeathsig=TERM "$0" "$@" --node-index "$index" &
    done
    wait
    return 1
  fi
  # PostgreSQL refuses to run as root. Each process ends with its parent.
  as_owner=(setpriv --pdeathsig=INT)
  ((EUID != 0)) || as_owner+=(--reuid=nobody --regid=nogroup --clear-groups)
  "${as_owner[@]}" test -x "$directory" || report_usage_error "user nobody cannot access $directory"
  if ! "${as_owner[@]}" test -x "$programs/postgres"; then # Such as a checkout in /root.
    local copy=$directory/tools${indexes[0]}
    rm -rf "$copy"
    (umask 022 && mkdir "$copy" && cd "$source_directory/build/tools" &&
      cp -r --parents usr/{lib,share}/postgresql "$copy")
    programs=$copy/usr/lib/postgresql/15/bin
  fi
  run_store "${indexes[0]}"
}

# A password file keeps the password out of the process list.
build_urls() {
  derive_password
  (umask 022 && mkdir -p "$directory/client")
  local password_file=$directory/client/pgpass encoded_path='' character index
  echo "*:*:*:*:$password" >"$password_file.$$" && mv "$password_file.$$" "$password_file"
  for ((index = 0; index < ${#password_file}; ++index)); do
    character=${password_file:index:1}
    [[ $character == [A-Za-z0-9/._-] ]] || printf -v character '%%%02X' "'$character"
    encoded_path+=$character
  done
  for index in 0 1 2; do
    urls[index]="postgresql://curlew@${addresses[index]}/curlew?channel_binding=require&passfile=$encoded_path"
  done
}

# Sets ready_count, and status_lines to one line for each server.
probe_stores() {
  ready_count=0 status_lines=()
  local index message
  for index in 0 1 2; do
    if message=$("$programs/psql" -Xw "${urls[index]}&connect_timeout=2" -c '' 2>&1); then
      message=running ready_count=$((ready_count + 1))
    fi
    status_lines+=("store$index ${addresses[index]} ${message%%$'\n'*}")
  done
}

print_urls() {
  # A start that was just put in the background may not have generated the secret yet.
  until [[ -e $secret_file ]] || ((SECONDS >= timeout)); do sleep 0.1; done
  build_urls
  local deadline=$timeout
  while probe_stores && ((ready_count < 3 && SECONDS < deadline)); do
    ((ready_count < 2 || deadline < SECONDS + 5)) || deadline=$((SECONDS + 5))
    sleep 0.1
  done
  ((ready_count == 3)) || printf '%s\n' "${status_lines[@]}" >&2
  ((ready_count >= 2)) && printf -- '--results=%s\n' "${urls[@]}"
}

parse_arguments "$@"
(umask 022 && "$source_directory/scripts/install-packages.sh" postgres unpacked-postgres)
case $command in
  start) start_stores "$@" ;;
  urls) print_urls ;;
  status) build_urls && probe_stores && printf '%s\n' "${status_lines[@]}" && ((ready_count == 3)) ;;
esac
