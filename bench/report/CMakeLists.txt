find_path(DYGRAPHS_DIRECTORY dygraph.min.js PATHS /usr/share/javascript/dygraphs REQUIRED)

# Sets `variable` to the concatenated contents of the files in the remaining arguments.
function(read_page_assets variable)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  set(text "")
  foreach(path IN LISTS ARGN)
    file(READ ${path} contents)
    string(REGEX REPLACE "# sourceMappingURL=[a-z.]+" "" contents "${contents}")
    string(APPEND text "${contents}\n")
  endforeach()
  set(${variable} "${text}" PARENT_SCOPE)
endfunction()

read_page_assets(PAGE_STYLES ${DYGRAPHS_DIRECTORY}/dygraph.min.css page/report.css)
read_page_assets(DYGRAPHS_SCRIPT ${DYGRAPHS_DIRECTORY}/dygraph.min.js)
read_page_assets(PAGE_SCRIPT page/elements.js page/figures.js page/chart.js page/report.js)
read_page_assets(PAGE_HTML page/report.html)
string(CONFIGURE "${PAGE_HTML}" PAGE_HTML @ONLY)
configure_file(page_template.inc.in page_template.inc @ONLY)

curlew_add_library(curlew_report curlew_score nlohmann_json::nlohmann_json)
target_include_directories(curlew_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
