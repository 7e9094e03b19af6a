//! A list item with the fields that an exported table has. A JSON object would allocate each key.

use serde::Deserialize;
use serde_json::Value;

macro_rules! define_row {
    ($($field:ident)*) => {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        pub struct Row {
            #[serde(rename = "type")]
            operation_type: Value,
            $(pub $field: Value,)*
        }

        impl Row {
            pub fn get_field(&self, column: &str) -> &Value {
                match column {
                    "type" => &self.operation_type,
                    $(stringify!($field) => &self.$field,)*
                    _ => &Value::Null,
                }
            }
        }
    };
}

define_row! {
    site item lot position id time change lot_balance balance counted other_site shipment reason writer operator note
    reverses amends corrected_by quantity reserved expires_on needs_recount held name unit barcode protected
}
