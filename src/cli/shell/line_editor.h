#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/shell/tokenizer.h"

struct editline;
struct history;

namespace cirrus::cli {

// Reads lines from the terminal with libedit: editing, a persistent history and tab completion.
class LineEditor {
 public:
  // Returns the words that begin with `prefix` and can follow `preceding_words`.
  using Completer = std::function<std::vector<Bytes>(Statement preceding_words, Bytes prefix)>;

  // An empty `history_path` keeps the history in memory only.
  LineEditor(std::string history_path, Completer completer);
  LineEditor(const LineEditor&) = delete;
  LineEditor& operator=(const LineEditor&) = delete;
  ~LineEditor();

  // Returns nothing at the end of the input.
  std::optional<std::string> read_line(std::string prompt);

 private:
  static LineEditor& get_owner(editline* editor);
  static char* get_prompt(editline* editor);
  static int read_character(editline* editor, wchar_t* character);
  static unsigned char handle_tab(editline* editor, int character);
  unsigned char complete_word();

  std::string history_path_;
  Completer completer_;
  std::string prompt_;
  std::wstring pending_characters_;  // Read from the terminal, but not yet passed to libedit.
  editline* editor_;
  struct history* history_;
};

}  // namespace cirrus::cli
