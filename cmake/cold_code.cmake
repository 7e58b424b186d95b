# These targets run once for each command or report. A lower optimization level shortens the build.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_BUILD_TYPE STREQUAL Release)
  foreach(name advice cli compare console process report status survey tuning)
    target_compile_options(curlew_${name} PRIVATE -O1)
  endforeach()
endif()
