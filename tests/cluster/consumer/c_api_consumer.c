#define FDB_API_VERSION 730
#include <foundationdb/fdb_c.h>
#include <stdio.h>

int main(void) {
  if (fdb_select_api_version(FDB_API_VERSION) != 0) return 1;
  puts(fdb_get_client_version());
  return 0;
}
