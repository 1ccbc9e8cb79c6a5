#include "client/transaction.h"
#include "runtime/real/real_runtime.h"

namespace {

cirrus::Task<cirrus::Status> write_greeting(cirrus::Transaction& transaction) {
  transaction.set("greeting", "hello");
  co_return cirrus::Status();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  cirrus::RealRuntime runtime;
  cirrus::Database database(runtime, *cirrus::read_cluster_file(arguments[1]));
  cirrus::Transaction transaction(database, database.get_default_tenant());
  return runtime.run(cirrus::run_transaction(transaction, write_greeting)).is_ok() ? 0 : 1;
}
