# The library called into a finalized Python interpreter

- **Found by:** a model that tested the clients.
- **Symptom:** SIGSEGV 10 s after `Py_Finalize`, in a process that lived that long and had a pending Python callback.
- **Cause:** the fix in `bug-python-exit-aborts.md` delays the callbacks, and ran them whatever had become of the interpreter.
- **Fix:** once the interpreter has begun to finalize, callbacks outside every loaded object, as ctypes generates them, are
  discarded. Compiled callbacks still run, because an exit handler may wait for one. `Py_AtExit` records the finalization,
  because `Py_IsInitialized` is true again after another `Py_Initialize`. Not covered: a compiled callback that itself calls
  Python, and a finalization that overlaps the call of a callback, 10 s after the stop.
- **Test:** both cases of `test_only_native_callbacks_run_after_python_finalization` fail without the fix.
- **Cost:** one of the interpreter's 32 `Py_AtExit` entries.
