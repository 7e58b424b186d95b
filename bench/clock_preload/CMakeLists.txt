add_library(curlew_clock_preload MODULE clock_preload.cpp ../emulation/counter_table.cpp)
set_target_properties(curlew_clock_preload PROPERTIES CXX_VISIBILITY_PRESET hidden)
target_link_libraries(curlew_clock_preload PRIVATE curlew_client ${CMAKE_DL_LIBS})
target_link_options(curlew_clock_preload PRIVATE LINKER:--exclude-libs,ALL)
