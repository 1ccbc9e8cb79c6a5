# Python crashes at its exit if a global's `__del__` uses a database (open)

- **Found by** a model that retested the fixes of the library's exit.
- **Symptom.** A module defines a class and a global instance whose `__del__` uses a database or tenant. The exit ends with SIGSEGV (6 of 6, also with 0.2.0).
- **Cause.** Both objects are garbage of one cycle, so the binding's `__del__` can run first. It destroys the handle, and later passes the freed pointer to the library.
- **Fix.** None was tried. The library could keep such handles after the stop in a Python process. That would not cover futures, for which the binding passes a null pointer.
- **Test.** `python_finalizer_uses_destroyed_handle.py` is the expected failure.
