use super::*;

const SCHEMA: Schema = Schema {
    required: &["item", "quantity"],
    optional: &["lot"],
};
const OPTIONS: FileOptions = FileOptions {
    site: None,
    counted_at: None,
    encoding: None,
    decimal_separator: None,
    date_order: None,
    sheet: None,
};

fn read_cells(bytes: &[u8]) -> Result<Vec<[String; 3]>> {
    let rows = read_rows(bytes, &SCHEMA, &OPTIONS)?.rows;
    Ok(rows
        .iter()
        .map(|row| ["item", "lot", "quantity"].map(|column| row.get_cell(column).to_owned()))
        .collect())
}

#[test]
fn spreadsheet_forms_give_the_rows_of_the_clean_file() {
    let clean = "item,lot,quantity\nthé,A,5\n'=salt,,7\n";
    let utf16: Vec<u8> = format!("\u{feff}{clean}")
        .replace(',', "\t")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let forms: [&[u8]; 5] = [
        clean.as_bytes(),
        "\u{feff}Opening stock, north;;\r\n;;\r\nITEM;Lot; Quantity \r\nthé;A;5\r\n;;\r\n=salt;;7"
            .as_bytes(),
        "sep=;\rquantity;item;lot;\r5;\"thé\";A;\r7;=salt;;\r".as_bytes(),
        "item,quantity,lot,comment\nthé, 5 ,A,x\n\nitem,quantity,lot,comment\n=salt,7\n".as_bytes(),
        &utf16,
    ];
    for form in forms {
        assert_eq!(
            read_cells(form).unwrap(),
            [["thé", "A", "5"], ["=salt", "", "7"]]
        );
    }
}

#[test]
fn a_stray_quote_in_any_column_is_an_error_in_its_row() {
    for body in [
        "rice,1,\"torn bags\nsalt,2,\ntea,3,\n",
        "rice,1,\"torn bags",
        "rice,1,\"torn \"\"bags\"\"\nsalt,2,\n",
        "rice,1,\"torn bags\nsalt,2,\"dry, sealed\"\ntea,3,\n",
        "rice,1,\"torn bags\n\"salt\",2,\n",
        "rice,1,\"torn bags\npipe,2,size 5\"\ntea,3,\n",
        "rice,1,\"\nsalt,2,\"\ntea,3,\n",
    ] {
        let error = read_cells(format!("item,quantity,comment\n{body}").as_bytes()).unwrap_err();
        assert!(
            format!("{error:#}").starts_with("row 2: a quote"),
            "{body:?}: {error:#}"
        );
    }
    let file = "item,quantity,comment\nrice,1,\"torn,\nwet, \"\"old\"\", dirty\"\n5\" pipe,2,\"big\" ones\n";
    assert_eq!(
        read_cells(file.as_bytes()).unwrap(),
        [["rice", "", "1"], ["5\" pipe", "", "2"]]
    );
}

#[test]
fn ambiguous_rows_are_errors() {
    for (file, expected) in [
        (
            "item,unit,quantity\nrice,\",20\nnets,\",30\n",
            "row 2: a quote joins 2 rows",
        ),
        (
            "item,unit,quantity\n\"rice, red\",\",20\nnets,\",30\n",
            "row 2: a quote joins 2 rows",
        ),
        (
            "item,unit,size,quantity,price\nrice,\",\",20,7\n",
            "row 2: a quote joins several cells",
        ),
        (
            "beans,5\nitem,quantity\nrice,1\n",
            "row 1: it looks like data",
        ),
        (
            "item,quantity,lot\nsoap,75,\nrice,1,200,\n",
            "row 3: \"1,200\" may be",
        ),
        (
            "item,quantity,lot\nsoap,2,500,\nrice,1,200,\n",
            "row 2: \"2,500\" may be",
        ),
        (
            "item,quantity,lot\nsoap,75\nrice,1,200\n",
            "row 3: \"1,200\" may be",
        ),
        ("item,quantity,\nrice,1,200\n", "row 2: \"1,200\" may be"),
        ("item,quantity,lot\nrice,12,5,\n", "row 2: \"12,5\" may be"),
        (
            "quantity,item,lot\n1,soap,\n5,rice, red,\n",
            "row 3: \"rice, red\" may be one item",
        ),
        (
            "item,quantity\n\x1b[31mrice\x1b[0m,1\n",
            "terminal colour code",
        ),
    ] {
        let message = format!("{:#}", read_cells(file.as_bytes()).unwrap_err());
        assert!(message.contains(expected), "{file:?}: {message}");
    }
}

#[test]
fn trailing_delimiters_and_dated_titles_are_not_ambiguous() {
    for file in [
        "item,quantity,lot\nrice,1,A,\nsalt,2,,\n",
        "item,quantity,lot\nrice,1,A\nsalt,2,,,\n",
        "item,quantity,price,lot\nrice,1,200,A\nsalt,2,,\n",
        "Stock,2027-01-08\nitem,comment,quantity,lot\nrice,\"torn\nwet\",1,A\nsalt,,2\n",
    ] {
        let expected = [["rice", "A", "1"], ["salt", "", "2"]];
        assert_eq!(read_cells(file.as_bytes()).unwrap(), expected, "{file:?}");
    }
}

fn count_stock_rows(file: &str) -> Result<usize> {
    Ok(read_stock_rows(file)?.len())
}

fn read_stock_rows(file: &str) -> Result<Vec<Row>> {
    let schema = Schema {
        required: &["site", "item", "quantity"],
        optional: &["lot", "note"],
    };
    Ok(read_rows(file.as_bytes(), &schema, &OPTIONS)?.rows)
}

#[test]
fn ditto_marks_in_incomplete_rows_are_errors() {
    for body in [
        "north,rice,\",5\n,insulin,\",60\n",
        "north,rice,\",\nnorth,insulin,\",60\n",
        "north,rice,\" ,-\nnorth,insulin, \",60\n",
        "north,rice,\"\n,insulin,\",60\n",
        "north,rice,\"torn,5\n,insulin,\",60\n",
        "north,rice,\",\nnorth,pipe,size 5\",60\n",
    ] {
        let error = count_stock_rows(&format!("site,item,note,quantity\n{body}")).unwrap_err();
        assert!(
            format!("{error:#}").starts_with("row 2: a quote joins 2 rows"),
            "{body:?}: {error:#}"
        );
    }
}

#[test]
fn stray_quotes_in_incomplete_rows_are_errors() {
    for table in [
        "note,quantity\nnorth,rice,\"signed by\nAli, Omar,\",5\n",
        "note,quantity\nnorth,rice,\"torn bags,5\n,pipe,size 2\",60\n",
        "note,quantity\nnorth,rice,\"not counted,\nsouth,pipe,size 2\",60\n",
        "note,quantity\nnorth,rice,\"not counted\nnorth,pipe,size 2\",60\n",
        "note,quantity\nnorth,rice,\"torn bags,5 kg\nnorth,pipe,size 2\",60\n",
        "note,quantity\nnorth,rice,\"torn bags,5\n,tea,,7\n,pipe,size 2\",60\n",
        "quantity,note\nnorth,rice,5,\"torn bags\n,pipe,60,size 2\"\n",
        "quantity,note\nnorth,rice,5,\"torn bags\nnorth,pipe,60 m,size 2\"\n",
    ] {
        let error = count_stock_rows(&format!("site,item,{table}")).unwrap_err();
        assert!(
            format!("{error:#}").starts_with("row 2: a quote joins"),
            "{table:?}: {error:#}"
        );
    }
}

#[test]
fn punctuation_in_a_multiline_note_joins_no_rows() {
    for table in [
        "quantity,note\nnorth,rice,5,\"signed by\nAli, Omar, Sara,\"\n",
        "quantity,note\nnorth,rice,5,\"lots\nA1,A2,A3,A4\"\n",
        "note,quantity\nnorth,rice,\"signed by\nAli,Omar,Sara\",5\n",
        "note,quantity\nnorth,rice,\"torn, wet\nAli, Omar, Sara\",5\n",
    ] {
        let file = format!("site,item,{table}");
        assert_eq!(count_stock_rows(&file).unwrap(), 1, "{file:?}");
    }
}

#[test]
fn a_note_that_starts_with_a_number_needs_rows_of_equal_length_or_quotes() {
    let count_rows = |column, cells: &str| {
        count_stock_rows(&format!(
            "site,item,quantity,{column}\nnorth,rice,5\nnorth,salt,{cells}\n"
        ))
    };
    for note in ["2 bags are torn", "12 boxes wet"] {
        assert_eq!(count_rows("note", &format!("70,\"{note}\"")).unwrap(), 2);
        let file = format!("site,item,quantity,note\nnorth,rice,5,\nnorth,salt,70,{note}\n");
        assert_eq!(count_stock_rows(&file).unwrap(), 2);
    }
    for (column, cells) in [
        ("note", "1,200 bags of salt"),
        ("note", "12,5 bags"),
        ("note", "12,5kg net"),
        ("note", "12,5 metric tons"),
        ("note", "12,5 kilogrammes net"),
        ("note", "12,5 кг нетто"),
        ("note", "70,2 bags are torn"),
        ("lot", "12,5 large bags"),
    ] {
        let message = count_rows(column, cells).unwrap_err().to_string();
        assert!(message.contains("or two cells"), "{message}");
    }
}

#[test]
fn a_note_that_starts_with_a_number_keeps_its_cells_or_names_a_correction_that_does() {
    let read_cells = |first_row, cells: &str| {
        let file = format!("site,item,quantity,note\n{first_row}\nnorth,salt,{cells}\n");
        let rows = read_stock_rows(&file)?;
        anyhow::Ok(["quantity", "note"].map(|column| rows[1].get_cell(column).to_owned()))
    };
    for note in ["2 bags are torn", "12 boxes wet", "5 kilogrammes net"] {
        let cells = format!("70,{note}");
        let message = read_cells("north,rice,5", &cells).unwrap_err().to_string();
        assert!(
            message.starts_with(&format!(
                "row 3: {cells:?} may be one quantity or two cells"
            )) && message.ends_with("give every row 4 cells"),
            "{message}"
        );
        for (first_row, cells) in [
            ("north,rice,5,", cells),
            ("north,rice,5", format!("70,\"{note}\"")),
        ] {
            assert_eq!(read_cells(first_row, &cells).unwrap(), ["70", note]);
        }
    }
}

#[test]
fn an_unquoted_comma_in_a_name_among_shorter_rows_is_an_error() {
    let count_rows =
        |row| count_stock_rows(&format!("site,quantity,item,lot\nnorth,7,salt\n{row}\n"));
    for row in ["north,5,\"rice, red\"", "north,5,rice,\"5, rice\""] {
        assert_eq!(count_rows(row).unwrap(), 2);
    }
    for row in [
        "north,5,rice,red",
        "north, 5, rice, L1",
        "north,5,rice, red",
        "north,5,rice , red",
        "north,5,rice,  red",
    ] {
        let message = count_rows(row).unwrap_err().to_string();
        assert!(message.contains("may be one item or two"), "{message}");
    }
}

#[test]
fn a_split_quantity_among_shorter_rows_is_an_error() {
    let count_rows = |cells| {
        count_stock_rows(&format!(
            "site,item,quantity,lot,note\nnorth,rice,5\nnorth,salt,{cells}\n"
        ))
    };
    for cells in [
        "1,20,000",
        "12,5",
        "1200,50",
        "12,240115",
        "1,200 kg",
        "1,5kg",
        "1,200 pcs.",
        "1,200 kg (net)",
        "12,5m3",
        "12,5 m³",
        "12,5 किलोग्राम",
        "1, 200 kg",
    ] {
        let message = count_rows(cells).unwrap_err().to_string();
        assert!(message.contains("or two cells"), "{message}");
    }
    for cells in ["12,A5", "12,12JAN27", "12,27-01"] {
        assert_eq!(count_rows(cells).unwrap(), 2);
    }
}

#[test]
fn the_cells_after_a_multiline_note_are_no_row() {
    for cells in [
        "\"keep dry\nchecked\",WFP,2027-05-01",
        "\"keep dry\nchecked\",A1,Omar",
        "\"keep dry, cool\nchecked\",A1,12",
        "\"keep dry\nchecked, sealed\",A1,12",
        "\"keep dry\nchecked, sealed\",2027-05-01,12",
    ] {
        let file = format!("site,item,quantity,note,lot,other\nnorth,rice,5,{cells}\n");
        assert_eq!(count_stock_rows(&file).unwrap(), 1);
    }
}

#[test]
fn a_year_or_page_number_in_a_title_is_no_quantity() {
    for (line, is_title) in [
        ("Stock report,January,2027", true),
        ("Stock report,8 Jan.,2027", true),
        ("Opening stock,Page,1", true),
        ("camp,nets,2027", false),
        ("camp,may,5", false),
        ("north,page,1", false),
    ] {
        let file = format!("{line}\nsite,item,quantity\nnorth,rice,5\n");
        assert_eq!(
            count_stock_rows(&file).ok(),
            is_title.then_some(1),
            "{line}"
        );
    }
}

#[test]
fn a_row_above_the_header_that_may_be_data_is_refused() {
    for file in [
        "south,beans,Jan,2000\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
        "south,beans,Jan,2027\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
        "Opening stock,beans,Jan,2027\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
        "south,Situation report,2027\nsite,item,quantity\nnorth,rice,5\n",
        "south,page,1\nsite,item,quantity\nnorth,rice,5\n",
        "stock,page,1\nsite,item,quantity\nnorth,rice,5\n",
    ] {
        let error = count_stock_rows(file).expect_err(file).to_string();
        assert!(error.contains("row 1: it looks like data"), "{error}");
    }
}

#[test]
fn a_title_with_hexadecimal_letters_is_no_row() {
    for cells in [
        "North,Dec 2026",
        "North,3 Feb 2027",
        "North,B2",
        "2026,North",
    ] {
        let file = format!("Stock report,{cells}\nsite,item,quantity\nnorth,rice,5\n");
        assert_eq!(count_stock_rows(&file).unwrap(), 1);
    }
}

#[test]
fn errors_name_the_row_or_column() {
    let cases: [(&[u8], &str); 5] = [
        (
            b"title\n\nitem,quantity\r\n\r\n\r\nrice,\r\n",
            "row 6: quantity is empty",
        ),
        (b"item,quantity\nrice,1,200\n", "row 2: the cell \"200\""),
        (b"item,quantity\nth\xe9,1\n", "row 2 is not valid UTF-8"),
        (b"item,amount\nrice,1\n", "lacks the columns [\"quantity\"]"),
        (b"item,quantity\n", "no rows"),
    ];
    for (bytes, expected) in cases {
        let message = read_cells(bytes).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn generated_cells_are_no_names_unless_escaped() {
    for (row, cause) in [
        ("north,{}#N/A,,4", "error value"),
        ("{}#REF!,oil,,4", "error value"),
        ("north,oil,{}#¡VALOR!,4", "error value"),
        ("north,oil,{}Err:502,4", "error value"),
        ("north,{}8.71234E+12,,4", "rounded"),
        ("north,{}Total,,12", "total"),
        ("north,{}Grand total:,,99", "total"),
        ("north,salt,{}Sous-total,7", "total"),
        ("north,{}salt Total,,7", "total"),
        ("{}Total north,all,,12", "total"),
    ] {
        let file = format!("site,item,lot,quantity\nnorth,rice,,5\nnorth,salt,,7\n{row}\n");
        let message = format!(
            "{:#}",
            count_stock_rows(&file.replace("{}", "")).unwrap_err()
        );
        assert!(
            message.starts_with("row 4") && message.contains(cause),
            "{message}"
        );
        let rows = read_stock_rows(&file.replace("{}", "'")).unwrap();
        let cells = ["site", "item", "lot", "quantity"].map(|column| rows[2].get_cell(column));
        assert_eq!(cells.join(","), row.replace("{}", ""));
    }
    let file = "site,item,lot,quantity\nnorth,blade #11,#4,5\nnorth,Total protein test,,7\n";
    assert_eq!(count_stock_rows(file).unwrap(), 2);
}

#[test]
fn catalogue_refuses_error_values_and_a_second_header() {
    let schema = Schema {
        required: &["item"],
        optional: &["name", "unit"],
    };
    let read_file =
        |text: &str| read_rows(text.as_bytes(), &schema, &OPTIONS).map(|sheet| sheet.rows.len());
    assert_eq!(read_file("item,name,unit\nsoap,Soap,item\n").unwrap(), 1);
    for (text, expected) in [
        ("item,name,unit\nrice,Rice,#REF!\n", "error value"),
        (
            "item,name,unit\nrice,Rice,kg\nitem,unit,name\n",
            "row 3: it has column names",
        ),
    ] {
        let message = format!("{:#}", read_file(text).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn further_names_of_lots_and_counts_are_not_ignored() {
    for name in ["Lot/Serial Number", "Batch / Lot No.", "Lot #", "Batch ID"] {
        let file = format!("item,quantity,Lot size,{name}\nrice,5,12 kg,A\n");
        assert_eq!(read_cells(file.as_bytes()).unwrap(), [["rice", "A", "5"]]);
    }
    let schema = Schema {
        required: &["item"],
        optional: &["counted"],
    };
    for name in [
        "Counted Qty",
        "Qty (counted)",
        "Count qty",
        "Physical stock",
    ] {
        let file = format!("item,Quantity,Counted by,{name}\nrice,5,Amina,4\n");
        let sheet = read_rows(file.as_bytes(), &schema, &OPTIONS).unwrap();
        assert_eq!(sheet.rows[0].get_cell("counted"), "4", "{name}");
    }
}

#[test]
fn rounded_numbers_ditto_marks_and_page_footers_are_no_names() {
    for row in [
        "8.71234e+12,A,5",
        "rice,\"\"\"\",5",
        "rice,〃,5",
        "Page 1 of 12,,5",
    ] {
        let error = read_cells(format!("item,lot,quantity\n{row}\n").as_bytes()).unwrap_err();
        assert!(
            format!("{error:#}").contains("looks like"),
            "{row}: {error:#}"
        );
    }
}

#[test]
fn a_year_of_the_buddhist_era_is_no_expiry_date() {
    let rows = read_rows(b"item,lot,quantity\nrice,31/01/2570,5\n", &SCHEMA, &OPTIONS)
        .unwrap()
        .rows;
    let error = crate::spreadsheet::parse_dates(&rows, "lot", None).unwrap_err();
    assert!(error.to_string().contains("Gregorian"), "{error}");
}

#[test]
fn two_columns_that_may_be_the_count_are_refused() {
    let schema = Schema {
        required: &["item"],
        optional: &["counted"],
    };
    for names in [
        "Actual qty,Counted qty",
        "Stock count,Physical stock",
        "Quantity,Actual quantity",
    ] {
        let file = format!("item,{names}\nrice,100,70\n");
        let error = read_rows(file.as_bytes(), &schema, &OPTIONS).err().unwrap();
        assert!(error.to_string().contains("twice"), "{names}: {error}");
    }
}
