#pragma once

namespace cirrus {

// Makes a crash flush the log and print a backtrace to stderr. The process then ends with the same
// signal. This is for programs only: a library must leave signals to its application.
void install_fatal_signal_handlers();

}  // namespace cirrus
