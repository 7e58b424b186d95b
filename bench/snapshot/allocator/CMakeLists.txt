# Only a program that links this target uses snapshots. A heap image holds the addresses of the
# program's functions and virtual tables, so the program must load at a fixed address.
if(CURLEW_SANITIZERS MATCHES "thread")
  # TSan's operators cannot be replaced, and its shadow memory takes the heap's addresses.
  add_library(curlew_snapshot_allocator INTERFACE)
  target_link_libraries(curlew_snapshot_allocator INTERFACE curlew_snapshot)
else()
  add_library(curlew_snapshot_allocator OBJECT replaced_operators.cpp)
  target_link_libraries(curlew_snapshot_allocator PUBLIC curlew_snapshot)
endif()
target_link_options(curlew_snapshot_allocator INTERFACE -no-pie LINKER:--build-id)
install(FILES lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides
        RENAME curlew-bench)
