#include "scenario/geodata_client.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "scenario/geodata_protocol.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct ProgramResult {
  /// 128 plus the signal number if a signal ended the program.
  int exit_status = 0;
  std::string output;
};

/// Runs `arguments[0]` to its end, and collects its standard output.
ProgramResult run_program(std::vector<std::string> arguments) {
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a pipe");
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, argument_pointers[0], &actions, nullptr,
                                argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  ProgramResult result;
  std::array<char, 16384> buffer;
  for (ssize_t size = 0;
       (size = TEMP_FAILURE_RETRY(read(pipe_ends[0], buffer.data(), buffer.size()))) > 0;) {
    result.output.append(buffer.data(), size);
  }
  close(pipe_ends[0]);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(),
                            fmt::format("reading geodata requires the program {}", arguments[0]));
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
  result.exit_status = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  return result;
}

/// Moves the list of paths at the start of `output` to the end of `paths`.
void take_paths(std::string_view& output, std::vector<std::filesystem::path>& paths) {
  for (std::size_t size = 0; (size = output.find('\0')) != std::string_view::npos;) {
    const std::string_view path = output.substr(0, size);
    output.remove_prefix(size + 1);
    if (path.empty()) {
      return;
    }
    if (std::error_code error; std::ranges::none_of(paths, [&](const std::filesystem::path& other) {
          return other.filename() == std::filesystem::path(path).filename() &&
                 equivalent(other, path, error);
        })) {
      paths.emplace_back(path);
    }
  }
}

/// `request` starts with the file's path. `parse_response` returns an optional.
template <typename ParseResponse>
auto run_command(std::string_view command, const std::vector<std::string>& request,
                 ParseResponse parse_response, std::vector<std::filesystem::path>& input_paths) {
  const std::filesystem::path program_path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename(geodata_reader_name);
  std::vector<std::string> arguments = {program_path, std::string(command)};
  arguments.insert(arguments.end(), request.begin(), request.end());
  const ProgramResult result = run_program(std::move(arguments));
  if (result.exit_status == geodata_input_error_status) {
    throw InputError(result.output);
  }
  std::string_view output = result.output;
  take_paths(output, input_paths);
  auto response = result.exit_status == 0 ? parse_response(output) : std::nullopt;
  if (!response) {
    throw std::runtime_error(fmt::format("{}: {} returned no {}, with exit status {}",
                                         request.front(), program_path.string(), command,
                                         result.exit_status));
  }
  return *std::move(response);
}

}  // namespace

GridResponse run_grid_reader(const GridRequest& request,
                             std::vector<std::filesystem::path>& input_paths) {
  return run_command(grid_command, format_grid_request(request), parse_grid_response, input_paths);
}

std::vector<Feature> run_feature_reader(const FeatureRequest& request,
                                        std::vector<std::filesystem::path>& input_paths) {
  return run_command(features_command, format_feature_request(request), parse_feature_response,
                     input_paths);
}

}  // namespace ridgeline
