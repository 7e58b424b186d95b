curlew_add_library(curlew_stamp_writer curlew_client curlew_stamp_format)
curlew_set_shared_library_options(curlew_stamp_writer)
# Packing an event's fields into vector registers delays its stores behind the counter read.
target_compile_options(curlew_stamp_writer PRIVATE -fno-tree-slp-vectorize)

set(symbol_map ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
add_library(curlew SHARED $<TARGET_OBJECTS:curlew_client> $<TARGET_OBJECTS:curlew_stamp_writer>)
target_link_libraries(curlew PRIVATE curlew_stamp_format)
set_target_properties(curlew PROPERTIES VERSION 1.1.0 SOVERSION 1 LINK_DEPENDS ${symbol_map}
                      LINKER_LANGUAGE CXX)
target_include_directories(curlew PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                         $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# A stamp writer's threads may outlive dlclose().
target_link_options(curlew PRIVATE LINKER:-z,nodelete)
target_link_options(curlew PRIVATE
                    LINKER:--version-script=${symbol_map},--gc-sections,-Bsymbolic-functions)
