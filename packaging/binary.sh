#!/bin/sh
# Builds the router's program as one static file: binary.sh TARGET VERSION FILE
# It lacks the CSV reader of `demo --records` unless WITH_CSV is set, and on MIPS the whole demo.
set -eu
target=$1 version=$2 file=$3
set -- # from here on, the target's own build flags
# A node speaks no TLS, and so no HTTP/2.
tags=nethttpomithttp2

case $target in
amd64 | arm64) export GOARCH="$target" ;;
armv7) export GOARCH=arm GOARM=7 ;;
mips | mipsle)
	export GOARCH="$target" GOMIPS=softfloat # router MIPS cores have no FPU
	tags=$tags,nodemo
	# These routers have the least flash, so inlining is off (-l), except in
	# the cipher and what it calls, which would take four times as long.
	# A generic function's name gets a hash in place of a long type's definition.
	short=-d=maxshapelen=64
	set -- -gcflags="all=-l $short"
	for inlined in golang.org/x/crypto/... math/bits encoding/binary; do
		set -- "$@" -gcflags="$inlined=$short"
	done
	;;
*)
	echo "unknown target '$target': choose amd64, arm64, armv7, mips or mipsle" >&2
	exit 2
	;;
esac

# The page's scripts and styles are embedded compressed, which saves 40 KB, and are served so.
packed=$(mktemp -d)
trap 'rm -rf "$packed"' EXIT
page=$(go list -f '{{.Dir}}' tidepool.example/tidepool/internal/api)/page
replaced=
for source in "$page"/*.js "$page"/*.css; do
	gzip -9n <"$source" >"$packed/${source##*/}"
	replaced="$replaced${replaced:+,}\"$source\":\"$packed/${source##*/}\""
done
printf '{"Replace":{%s}}\n' "$replaced" >"$packed/overlay.json"

[ -n "${WITH_CSV-}" ] || tags=$tags,nocsv
CGO_ENABLED=0 GOOS=linux go build -trimpath -overlay "$packed/overlay.json" -tags $tags "$@" \
	-ldflags "-s -w -X main.version=$version" -o "$file" tidepool.example/tidepool/cmd/tidepool
