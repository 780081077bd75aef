add_library(tgfs_daemon_options STATIC options.cpp simulation_plan.cpp)
target_link_libraries(tgfs_daemon_options PUBLIC tgfs_path tgfs_simulated)

add_library(tgfs_daemon STATIC front_end_daemon.cpp joining_daemon.cpp main.cpp process_setup.cpp runtime.cpp
                               settings.cpp simulation.cpp supervisor.cpp)
target_link_libraries(tgfs_daemon PUBLIC tgfs_daemon_options tgfs_files tgfs_transport)
