#!/usr/bin/env bash
# Usage: c/tests/with-cluster.sh c/tests/test-package.sh PACKAGE
# Installs PACKAGE outside the checkout, and builds and runs the tests and the example against it.
# shellcheck disable=SC2046 # pkg-config prints lists of arguments
set -euo pipefail

source_directory=$(realpath "$(dirname "$0")/..")
prefix=$(mktemp --directory)
trap 'rm -r "$prefix"' EXIT
tar --extract --strip-components 1 --file "$1" -C "$prefix"
cd "$prefix"
export PKG_CONFIG_PATH=$prefix/lib/pkgconfig LD_LIBRARY_PATH=$prefix/lib
flags=(-g -Wall -Wextra -Wpedantic -Werror -pthread)
sanitizer=-fsanitize=address,undefined
export UBSAN_OPTIONS=halt_on_error=1

# cmocka passes every test a parameter that these do not use.
cc -std=gnu11 "${flags[@]}" -Wno-unused-parameter "$sanitizer" -o test_client \
    "$source_directory/tests/test_client.c" $(pkg-config --cflags --libs nearfield cmocka)
timeout 300 ./test_client
c++ -std=c++11 "${flags[@]}" "$sanitizer" -o test_cplusplus \
    "$source_directory/tests/test_cplusplus.cpp" $(pkg-config --cflags --libs nearfield)
timeout 300 ./test_cplusplus
cc "${flags[@]}" -o test_fork "$source_directory/tests/test_fork.c" \
    $(pkg-config --cflags --libs nearfield)
timeout 300 ./test_fork

rm lib/libnearfield.so*
cc -std=c99 "${flags[@]}" -o read_label "$source_directory/examples/read_label.c" \
    $(pkg-config --static --cflags --libs nearfield)
head --bytes 1000000 /dev/urandom > image
./read_label "$TEST_DATA_DIRECTORY" /test/read-blob < image > result
cmp image result
echo "the C++, fork and static library tests passed"
