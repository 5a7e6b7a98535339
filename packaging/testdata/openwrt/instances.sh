# Prints the user and command of each instance that the init script in $1 asks
# procd for. A UCI setting section.option comes from $uci_section_option.
IPKG_INSTROOT=$(dirname "$0")

config_get() {
	case $# in
	2) printenv "uci_$1_$2" ;;
	*) export "$1=$(config_get "$2" "$3" || echo "${4-}")" ;;
	esac
}
config_get_bool() { config_get "$@"; }
uci() { printenv "uci_$(echo "$3" | sed 's/\.@.*\]\./_/')"; }
procd_open_instance() { param_user=root; }
procd_set_param() { name=$1 && shift && export "param_$name=$*"; }
procd_append_param() { shift && param_command="$param_command $*"; }
procd_close_instance() { echo "$param_user $param_command"; }

. "$1"
start_node
start_feed
