#!/usr/bin/env bash
# Tests the checkers in tests/histories and builds build/bin/histories, which finds libfdb_c.so in
# ../lib or in its own directory.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")

command -v go >/dev/null || "$repository/scripts/install-packages.sh" - <<<golang-go
export CGO_CFLAGS="-I$repository/include" CGO_LDFLAGS="-L$repository/build/lib"
cd "$repository/tests/histories"
if gofmt -l . | grep .; then exit 1; fi
go vet ./...
go test ./checker
go build -buildvcs=false -ldflags '-r $ORIGIN/../lib:$ORIGIN' -o "$repository/build/bin/histories" .
