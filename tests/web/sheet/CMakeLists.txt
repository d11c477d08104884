fabric_test(sheet fabric_sheet)
