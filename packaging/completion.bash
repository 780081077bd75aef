# Bash completion for tgfs. Subcommands and options come from `--help`, and namespace paths from `tgfs ls`.

_tgfs_list_subcommands() {
  "$@" --help 2>/dev/null | sed -nE '/^Subcommands:/,/^$/ s/^  ([a-z][a-z-]*).*/\1/p'
}

_tgfs_list_options() {
  "$@" --help 2>/dev/null | grep -oE '^  -[^ ]+' | grep -oE -- '--[a-z-]+'
}

# Prints the paths in the same directory as $2, with the program $1.
_tgfs_list_paths() {
  local directory=${2%"${2##*/}"} name
  timeout 2 "$1" ls "${directory:-/}" 2>/dev/null | head -n 2000 | while IFS= read -r name; do
    printf '%s\n' "$directory$name"
  done
  [[ -z $directory ]] || echo "$directory@all"
}

_tgfs_complete() {
  local command=("$1") current=$2 previous=$3 word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _tgfs_list_subcommands "${command[@]}" | grep -qxF -- "$word"; then command+=("$word"); fi
  done
  if [[ $current == -* ]]; then
    candidates=$(_tgfs_list_options "${command[@]}")
  elif [[ ${command[1]:-} =~ ^(ls|read|write)$ && $previous != --session ]]; then
    candidates=$(_tgfs_list_paths "$1" "$current")
    compopt -o nospace -o filenames +o default 2>/dev/null
  else
    candidates=$(_tgfs_list_subcommands "${command[@]}")
  fi
  # `compgen -W` would expand command substitutions in remote file names.
  COMPREPLY=()
  while IFS= read -r word; do
    if [[ -n $word && $word == "$current"* ]]; then COMPREPLY+=("$word"); fi
  done <<<"$candidates"
}

complete -o default -F _tgfs_complete tgfs
