#include <array>
#include <cerrno>
#include <cstring>
#include <new>
#include <string>

#include "curlew/stamp_writer.h"

const char* curlew_describe_stamp_error(int error_number) {
  if (error_number == EBUSY) {
    return "A stamp writer belongs to the process that created it; create a new one after fork()";
  }
  const char* const description = ::strerrordesc_np(error_number);
  return description != nullptr ? description : "Unknown error";
}

const std::error_category& curlew::get_forked_writer_category() noexcept {
  struct Category : std::error_category {
    [[nodiscard]] const char* name() const noexcept override { return "curlew"; }
    [[nodiscard]] std::string message(int error_number) const override {
      return curlew_describe_stamp_error(error_number);
    }
    [[nodiscard]] std::error_condition default_error_condition(int value) const noexcept override {
      return {value, std::generic_category()};
    }
  };
  // It is never destroyed, because static destructors may still close writers.
  alignas(Category) static std::array<std::byte, sizeof(Category)> storage;
  static const auto* const category = new (storage.data()) Category;
  return *category;
}
