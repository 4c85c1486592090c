# Hand-made reports of unknown points stalled the stores

Found by a model testing guards. An operator's own program sent two million points, which every store merged into one entry for good.

Each message was bounded, but not their sum. Gateways already take only the model's points. From anyone else, a store now refuses reports that would grow an entry past four times its share of the model's points, plus 32. Checking each point would have had stores hash every name of every model on their main thread, so a few unknown points can still be stored. They have no effect.

`test_a_store_refuses_reports_of_more_points_than_the_model_has` failed without the fix.
