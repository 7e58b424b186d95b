find_package(PostgreSQL REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(ZLIB REQUIRED)
curlew_add_library(curlew_store curlew_console curlew_score Threads::Threads)
target_link_libraries(curlew_store PRIVATE PostgreSQL::PostgreSQL SQLiteCpp SQLite::SQLite3
                      ZLIB::ZLIB)
