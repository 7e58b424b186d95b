# The project's programs link the static library, which also has the writer's side.
curlew_add_library(curlew_client)
set_target_properties(curlew_client PROPERTIES POSITION_INDEPENDENT_CODE ON
                      CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
# The precompiled headers are not position-independent, and have other libraries than the standard one.
set_target_properties(curlew_client PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
target_compile_options(curlew_client PRIVATE -fno-semantic-interposition -ffunction-sections)

set(symbol_map ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
add_library(curlew SHARED $<TARGET_OBJECTS:curlew_client>)
set_target_properties(curlew PROPERTIES VERSION 1.0.0 SOVERSION 1 LINK_DEPENDS ${symbol_map}
                      LINKER_LANGUAGE CXX)
target_include_directories(curlew PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                         $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# A stamp writer's thread may outlive dlclose().
target_link_options(curlew PRIVATE LINKER:-z,nodelete)
target_link_options(curlew PRIVATE
                    LINKER:--version-script=${symbol_map},--gc-sections,-Bsymbolic-functions)

# Packing a stamp's fields into a vector register lengthens the critical path of curlew_now().
set_source_files_properties(c_interface.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)
# The stamp's speed depends on GCC's inlining, so its code is the same in every release build.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_target_properties(curlew_client PROPERTIES UNITY_BUILD OFF)
endif()
