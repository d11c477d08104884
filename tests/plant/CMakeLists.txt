fabric_test(plant fabric_plant)
