// glibc's pthread_detach() can crash if its thread ends meanwhile. This one always does.

#include <pthread.h>
#include <stdlib.h>

int pthread_detach(pthread_t thread) { abort(); }
