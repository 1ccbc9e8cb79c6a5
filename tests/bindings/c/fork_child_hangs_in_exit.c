// Loads libfdb_c.so after using OpenSSL, and forks during TLS handshakes. Each child only calls
// exit(). Returns 1 if a child hangs or crashes, and 2 if the setup fails.

#include <dlfcn.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#define FIND_FUNCTION(name) ((int (*)())dlsym(library, #name))

enum { kDatabaseCount = 20, kForkCount = 60, kExitTimeoutSeconds = 10 };

static void* library;

static void* run_network(void* argument) {
  FIND_FUNCTION(fdb_run_network)();
  return argument;
}

int main(void) {
  SSL_CTX_new(TLS_method());
  library = dlopen("libfdb_c.so", RTLD_NOW);
  if (library == NULL || FIND_FUNCTION(fdb_select_api_version_impl)(730, 730) != 0 ||
      FIND_FUNCTION(fdb_setup_network)() != 0) {
    return 2;
  }
  for (int index = 0; index < kDatabaseCount; ++index) {
    void* database;
    if (FIND_FUNCTION(fdb_create_database)(NULL, &database) != 0) return 2;
  }
  pthread_t thread;
  pthread_create(&thread, NULL, run_network, NULL);
  for (int index = 0; index < kForkCount; ++index) {
    if (fork() == 0) {
      alarm(kExitTimeoutSeconds);
      exit(0);
    }
    usleep(100);
  }
  int exit_code = 0;
  for (int status; wait(&status) > 0;) exit_code |= status != 0;
  return exit_code;
}
